#include "lattice/noise.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

namespace twinfer::lattice {
namespace {

// A sub-Gaussian variable exceeds this many deviations with probability below 2^-71.
constexpr double kTailFactor = 10;
// A fraction converts exactly to a float64.
constexpr unsigned kMaxFractionBits = 51;
// The part of kMaxNoise that float64 sums may take.
constexpr double kMaxSumError = kMaxNoise / 2;
// From the fastest to the most accurate.
constexpr std::array<Precision, 4> kSumMethods = {{{0, kMaxBlockTermCount, false},
                                                   {0, kMaxBlockTermCount / 4, false},
                                                   {0, kMaxBlockTermCount, true},
                                                   {0, kMaxBlockTermCount / 16, true}}};

size_t get_first_method_index(const Layout& layout) {
  return layout.word_bits == 64 ? std::ranges::find(kSumMethods, true, &Precision::is_split) - kSumMethods.begin() : 0;
}

// What one opening adds to one output.
struct Contribution {
  double term_count = 0;
  double product_count = 0;
  // Layers and first input channels. Each use reads the same fractions, so their errors are correlated.
  std::set<std::pair<uint32_t, uint32_t>> uses;
};

// By opening.
using Contributions = std::map<uint32_t, Contribution>;

std::vector<Contributions> list_contributions(const Layout& layout) {
  std::vector<Contributions> layers(layout.layers.size());
  for (const Product& product : layout.products) {
    const ring::ConvolutionShape& shape = layout.layers[product.use.layer_index].shape;
    const uint32_t channel_count = std::min(layout.openings[product.opening_index].shape.channel_count,
                                            shape.input.channel_count / shape.group_count);
    Contribution& contribution = layers[layout.get_sum_index(product.use.layer_index)][product.opening_index];
    contribution.term_count += static_cast<double>(product.get_tap_count() * channel_count);
    contribution.product_count += 1;
    contribution.uses.emplace(product.use.layer_index, product.use.first_input_channel);
  }
  return layers;
}

// The noise of both directions: a sub-Gaussian part, and a part that is bounded in the worst case.
struct Noise {
  double variance = 0;
  double sum_error = 0;
  double scaling_error = 0;

  double get_bound() const { return kTailFactor * std::sqrt(variance) + sum_error + scaling_error; }
};

template <typename PrecisionGetter>
Noise compute_noise(const Layout& layout, size_t layer_index, const Contributions& contributions,
                    const PrecisionGetter& get_precision) {
  const double max_weight = std::ldexp(0.5, static_cast<int>(layout.layers[layer_index].ring_bits));
  const double fixed_point_error = std::ldexp(0.5, -static_cast<int>(get_fixed_point_bits(layout.word_bits)));
  Noise noise;
  for (const auto& [opening_index, contribution] : contributions) {
    const Opening& opening = layout.openings[opening_index];
    const Precision precision = get_precision(opening);
    const auto ring_bits = static_cast<int>(opening.ring_bits);
    // The fractions' rounding, and the error e of the samples.
    const double input_deviation = std::ldexp(1 / std::sqrt(12), -static_cast<int>(precision.fraction_bits)) +
                                   std::ldexp(kMaxError, ring_bits - static_cast<int>(kModulusBits));
    noise.variance += 2 * static_cast<double>(contribution.uses.size()) * contribution.term_count *
                      std::pow(max_weight * input_deviation, 2);
    // The digest's rounding times s, and the key's rounding times u. A coefficient of either is at most half of its
    // unit in magnitude, and a ternary secret has variance 2/3. A key without its low bits is rounded twice.
    const double digest_unit = std::ldexp(1.001, ring_bits - static_cast<int>(kPrimeBits));
    const auto dropped_bits = static_cast<int>(precision.dropped_key_bits);
    const double key_unit = digest_unit + (dropped_bits > 0 ? std::ldexp(digest_unit, dropped_bits) : 0);
    noise.variance += 2 * contribution.product_count * static_cast<double>(layout.parameters.degree) / 6 *
                      (std::pow(digest_unit, 2) + std::pow(key_unit, 2));
    // Partial sum i is at most i * max_weight * max_input, and is rounded by 2^-53 of that. A block is then rounded to
    // fixed point.
    const double max_input = precision.is_split ? std::ldexp(1, -static_cast<int>(kExactFractionBits)) : 0.5;
    const double term_error = static_cast<double>(precision.block_term_count + 2) * max_weight * max_input * 0x1p-54;
    noise.sum_error += 2 * contribution.term_count * (term_error + fixed_point_error);
    noise.scaling_error += 2 * contribution.product_count * (std::ldexp(1, ring_bits - 52) + fixed_point_error);
  }
  return noise;
}

// Spends the noise that the fractions leave on the keys.
Precision drop_key_bits(const Layout& layout, size_t layer_index, const Contributions& contributions,
                        Precision precision) {
  const auto get_precision = [&](const Opening&) { return precision; };
  do {
    ++precision.dropped_key_bits;
  } while (precision.dropped_key_bits < kPrimeBits &&
           compute_noise(layout, layer_index, contributions, get_precision).get_bound() < kMaxNoise);
  --precision.dropped_key_bits;
  return precision;
}

Result<Precision> select_layer_precision(const Layout& layout, size_t layer_index, const Contributions& contributions,
                                         size_t& method_index) {
  for (method_index = get_first_method_index(layout); method_index < kSumMethods.size(); ++method_index) {
    Precision precision = kSumMethods[method_index];
    for (precision.fraction_bits = layout.layers[layer_index].ring_bits; precision.fraction_bits <= kMaxFractionBits;
         ++precision.fraction_bits) {
      const Noise noise = compute_noise(layout, layer_index, contributions, [&](const Opening&) { return precision; });
      if (noise.sum_error > kMaxSumError) {
        break;
      }
      if (noise.get_bound() < kMaxNoise) {
        return drop_key_bits(layout, layer_index, contributions, precision);
      }
    }
  }
  return make_error(ErrorCode::kResourceExhausted,
                    "the noise of convolution {} exceeds {}: it adds too many inputs for its ring of {} bits",
                    layer_index, kMaxNoise, layout.layers[layer_index].ring_bits);
}

}  // namespace

std::vector<double> bound_noise(const Layout& layout) {
  std::vector<double> bounds;
  for (const Contributions& contributions : list_contributions(layout)) {
    const auto get_precision = [](const Opening& opening) { return opening.precision; };
    bounds.push_back(compute_noise(layout, bounds.size(), contributions, get_precision).get_bound());
  }
  return bounds;
}

Status select_precisions(Layout& layout) {
  const std::vector<Contributions> layers = list_contributions(layout);
  const bool is_wide = layout.word_bits == 64;
  std::vector<size_t> method_indices(layout.openings.size(), get_first_method_index(layout));
  std::vector<unsigned> fraction_bits(layout.openings.size(), is_wide ? kExactFractionBits : 1);
  std::vector<unsigned> dropped_key_bits(layout.openings.size(), kPrimeBits - 1);
  for (size_t layer_index = 0; layer_index < layers.size(); ++layer_index) {
    size_t method_index = 0;
    TWINFER_ASSIGN_OR_RETURN(const Precision precision,
                             select_layer_precision(layout, layer_index, layers[layer_index], method_index));
    for (const auto& [opening_index, contribution] : layers[layer_index]) {
      method_indices[opening_index] = std::max(method_indices[opening_index], method_index);
      fraction_bits[opening_index] = std::max(fraction_bits[opening_index], precision.fraction_bits);
      dropped_key_bits[opening_index] = std::min(dropped_key_bits[opening_index], precision.dropped_key_bits);
    }
  }
  for (size_t index = 0; index < layout.openings.size(); ++index) {
    layout.openings[index].precision = kSumMethods[method_indices[index]];
    layout.openings[index].precision.fraction_bits = fraction_bits[index];
    layout.openings[index].precision.dropped_key_bits = dropped_key_bits[index];
  }
  return {};
}

}  // namespace twinfer::lattice
