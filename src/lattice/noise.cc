#include "lattice/noise.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "lattice/short_fractions/word_kernels.h"

namespace twinfer::lattice {
namespace {

// A sub-Gaussian variable exceeds this many deviations with probability below 2^-71.
constexpr double kTailFactor = 10;
// A fraction converts exactly to a float64.
constexpr unsigned kMaxFractionBits = 51;
constexpr unsigned kMaxShortFractionBits = get_fixed_point_bits(32) - kWinogradExtraBits;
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
    const Opening& opening = layout.openings[product.opening_index];
    const size_t channel_count =
        std::min<size_t>(opening.shape.channel_count,
                         size_t{shape.input.channel_count} / shape.group_count * opening.fold.get_pixel_count());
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

// For each layer, a bound on the squares of the weights of one output, with those of the layers that are added to it.
std::vector<double> bound_squared_norms(const Layout& layout) {
  std::vector<double> norms(layout.layers.size());
  for (size_t index = 0; index < layout.layers.size(); ++index) {
    norms[layout.get_sum_index(index)] += std::ldexp(1, static_cast<int>(layout.layers[index].squared_norm_bits));
  }
  return norms;
}

// With short fractions, the rounding errors of both parties' messages are added, and then multiplied by W, by the sum
// of both s, or by the sum of both u.
template <typename PrecisionGetter>
Noise compute_short_noise(const Layout& layout, double squared_norm, const Contributions& contributions,
                          const PrecisionGetter& get_precision) {
  constexpr double kErrorVariance = kMaxError / 2.0;
  // Bounds the deviation of a party's FFT error, in units of q and divided by the root of the degree.
  constexpr double kTransformDeviation = 0x1p-51;
  const auto degree = static_cast<double>(layout.parameters.degree);
  Noise noise;
  double max_input_variance = 0;
  for (const auto& [opening_index, contribution] : contributions) {
    const Opening& opening = layout.openings[opening_index];
    const Precision precision = get_precision(opening);
    // The square of a value that is 2^-bit_count times q.
    const auto square_unit = [&](unsigned bit_count) {
      return std::ldexp(1, 2 * (static_cast<int>(opening.ring_bits) - static_cast<int>(bit_count)));
    };
    const double error_variance = 2 * kErrorVariance * square_unit(kShortModulusBits);
    const double input_variance = square_unit(opening.ring_bits + precision.fraction_bits) / 6 + error_variance;
    max_input_variance = std::max(max_input_variance, static_cast<double>(contribution.uses.size()) * input_variance);
    // The mean square of two rounding errors' sum is taken as three times its expectation of 1/6.
    const double rounding_variance = (square_unit(kPrimeBits - precision.dropped_key_bits) +
                                      square_unit(kPrimeBits - precision.get_dropped_digest_bits())) /
                                     2;
    noise.variance +=
        contribution.product_count * degree *
        (4 * (rounding_variance + 6 * error_variance) / 3 + 2 * square_unit(0) * std::pow(kTransformDeviation, 2));
    noise.scaling_error += contribution.product_count * std::ldexp(1, -static_cast<int>(get_fixed_point_bits(32)));
  }
  noise.variance += squared_norm * max_input_variance;
  return noise;
}

// Spends the noise that the fractions leave on the keys. `compute` takes a precision for all openings.
template <typename NoiseFunction>
Precision drop_key_bits(Precision precision, const NoiseFunction& compute) {
  do {
    ++precision.dropped_key_bits;
  } while (precision.dropped_key_bits < kPrimeBits && compute(precision).get_bound() < kMaxNoise);
  --precision.dropped_key_bits;
  return precision;
}

Result<Precision> select_layer_precision(const Layout& layout, size_t layer_index, const Contributions& contributions,
                                         size_t& method_index) {
  const auto compute = [&](const Precision& precision) {
    return compute_noise(layout, layer_index, contributions, [&](const Opening&) { return precision; });
  };
  for (method_index = get_first_method_index(layout); method_index < kSumMethods.size(); ++method_index) {
    Precision precision = kSumMethods[method_index];
    for (precision.fraction_bits = layout.layers[layer_index].ring_bits; precision.fraction_bits <= kMaxFractionBits;
         ++precision.fraction_bits) {
      const Noise noise = compute(precision);
      if (noise.sum_error > kMaxSumError) {
        break;
      }
      if (noise.get_bound() < kMaxNoise) {
        return drop_key_bits(precision, compute);
      }
    }
  }
  return make_error(ErrorCode::kResourceExhausted,
                    "the noise of convolution {} exceeds {}: it adds too many inputs for its ring of {} bits",
                    layer_index, kMaxNoise, layout.layers[layer_index].ring_bits);
}

std::optional<Precision> select_short_layer_precision(const Layout& layout, double squared_norm,
                                                      const Contributions& contributions) {
  const auto compute = [&](const Precision& precision) {
    return compute_short_noise(layout, squared_norm, contributions, [&](const Opening&) { return precision; });
  };
  for (Precision precision{1}; precision.fraction_bits <= kMaxShortFractionBits; ++precision.fraction_bits) {
    if (compute(precision).get_bound() < kMaxNoise) {
      return drop_key_bits(precision, compute);
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<double> bound_noise(const Layout& layout) {
  std::vector<double> bounds;
  const std::vector<double> squared_norms = bound_squared_norms(layout);
  for (const Contributions& contributions : list_contributions(layout)) {
    const auto get_precision = [](const Opening& opening) { return opening.precision; };
    const Noise noise = layout.has_short_fractions
                            ? compute_short_noise(layout, squared_norms[bounds.size()], contributions, get_precision)
                            : compute_noise(layout, bounds.size(), contributions, get_precision);
    bounds.push_back(noise.get_bound());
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

bool select_short_precisions(Layout& layout) {
  if (layout.word_bits != 32 || layout.layers.empty() ||
      std::ranges::find(layout.layers, 0U, &Layer::squared_norm_bits) != layout.layers.end()) {
    return false;
  }
  const std::vector<Contributions> layers = list_contributions(layout);
  const std::vector<double> squared_norms = bound_squared_norms(layout);
  std::vector<Precision> precisions(layout.openings.size(), {.fraction_bits = 1, .dropped_key_bits = kPrimeBits - 1});
  for (size_t layer_index = 0; layer_index < layers.size(); ++layer_index) {
    const std::optional<Precision> needed =
        select_short_layer_precision(layout, squared_norms[layer_index], layers[layer_index]);
    if (!needed) {
      return false;
    }
    for (const auto& [opening_index, contribution] : layers[layer_index]) {
      Precision& precision = precisions[opening_index];
      precision.fraction_bits = std::max(precision.fraction_bits, needed->fraction_bits);
      precision.dropped_key_bits = std::min(precision.dropped_key_bits, needed->dropped_key_bits);
    }
  }
  for (size_t index = 0; index < layout.openings.size(); ++index) {
    layout.openings[index].precision = precisions[index];
  }
  return true;
}

}  // namespace twinfer::lattice
