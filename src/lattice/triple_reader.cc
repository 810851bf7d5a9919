#include "lattice/triple_reader.h"

#include <bit>
#include <cmath>

#include "lattice/bit_stream.h"
#include "lattice/panel_kernels.h"
#include "lattice/polynomial_kernels.h"
#include "lattice/prefetch.h"
#include "ring/elementwise.h"

namespace twinfer::lattice {
namespace {

template <typename Word>
constexpr bool kIsWide = ring::kWordBits<Word> == 64;

}  // namespace

void PartnerDigests::run_task(size_t task_index, Bytes received) {
  TWINFER_CHECK(get_scheme().mask_schedule.tasks[task_index].kind == TaskKind::kRead);
  visit_steps(get_scheme().mask_schedule, task_index, received, [&](const Step& step, Bytes part) {
    if (step.kind == StepKind::kExchangeDigests) {
      store_batch(step, read_digests(get_scheme().layout.get_batch_size(), part));
    }
  });
}

template <ring::RingWord Word>
BasicTripleReader<Word>::BasicTripleReader(const BasicBundleWriter<Word>& writer, const PartnerDigests& digests,
                                           bool rounds_up)
    : writer_(writer),
      digests_(digests),
      layout_(writer.get_mask().get_scheme().layout),
      keys_(layout_.key_count),
      sums_(layout_, rounds_up) {
  for (const Opening& opening : layout_.openings) {
    const size_t size = opening.get_tile_count() * opening.get_tile_pixel_count() * opening.shape.channel_count;
    tiles_.push_back({FloatArray(kIsWide<Word> ? 0 : size), FloatArray(opening.precision.is_split ? size : 0),
                      SecretArray<Word>(size)});
  }
}

template <ring::RingWord Word>
void BasicTripleReader<Word>::run_task(size_t task_index, Bytes received, const BasicProductSink<Word>& sink) {
  const Schedule& schedule = writer_.get_mask().get_scheme().bundle_schedule;
  TWINFER_CHECK(schedule.tasks[task_index].kind != TaskKind::kWrite);
  visit_steps(schedule, task_index, received, [&](const Step& step, Bytes part) {
    switch (step.kind) {
      case StepKind::kExchangeKeys:
        checksum_.add_checksum(
            distribute_lanes(read_digests(layout_.get_batch_size(), part, layout_.get_dropped_key_bits(step.index)),
                             select_batch({0, keys_.size()}, step.index), keys_));
        break;
      case StepKind::kExchangeSamples:
        read_samples(step, part);
        break;
      case StepKind::kMultiplyPolynomials:
        multiply_polynomials(step);
        break;
      case StepKind::kConvolveFractions:
        convolve_tile(step);
        break;
      case StepKind::kCheckPanel:
        checksum_.add_checksum(digests_.count_damaged_arrays(writer_.get_mask(), step.index));
        break;
      case StepKind::kReleaseTiles:
        checksum_.subtract_checksum(tiles_[step.index].compute_checksum());
        tiles_[step.index] = {};
        break;
      default:
        sums_.run_step(step, sink);
        break;
    }
  });
}

template <ring::RingWord Word>
uint64_t BasicTripleReader<Word>::Tiles::compute_checksum() const {
  return ring::compute_array_checksum(fractions) + ring::compute_array_checksum(low_fractions) +
         ring::compute_checksum(integers);
}

template <ring::RingWord Word>
bool BasicTripleReader<Word>::has_intact_memory() const {
  uint64_t checksum = ring::compute_total_checksum(keys_);
  for (const Tiles& tiles : tiles_) {
    checksum += tiles.compute_checksum();
  }
  return checksum == checksum_.get_balance() && sums_.has_intact_memory() &&
         writer_.get_mask().get_polynomials().has_intact_batches();
}

template <ring::RingWord Word>
void BasicTripleReader<Word>::read_samples(const Step& step, Bytes received) {
  const Opening& opening = layout_.openings[step.index];
  const size_t channel_count = opening.shape.channel_count;
  const unsigned ring_bits = opening.ring_bits;
  const unsigned fraction_bits = opening.precision.fraction_bits;
  const bool is_split = opening.precision.is_split;
  const double unit = std::ldexp(1, -static_cast<int>(fraction_bits));
  const uint64_t low_mask = is_split ? ((uint64_t{1} << fraction_bits) - 1) >> kExactFractionBits : 0;
  const size_t first_pixel_index = step.part_index * opening.get_tile_pixel_count();
  const Word* input_mask = writer_.get_input_mask(step.index).data();
  Tiles& tiles = tiles_[step.index];
  BitReader reader(received);
  uint64_t checksum = 0;
  visit_samples(opening, step, [&](const TilePixel& pixel, size_t pixel_index, ring::Range channels, size_t) {
    const size_t prefetch_offset = kPrefetchPixelCount * channel_count + channels.begin;
    const size_t prefetch_index = (first_pixel_index + pixel_index) * channel_count + prefetch_offset;
    prefetch_element((kIsWide<Word> ? tiles.low_fractions : tiles.fractions).data(), prefetch_index);
    prefetch_element(tiles.integers.data(), prefetch_index);
    prefetch_element(input_mask, pixel.input_pixel_index * channel_count + prefetch_offset);
    for (size_t channel = channels.begin; channel < channels.end; ++channel) {
      const size_t index = (first_pixel_index + pixel_index) * channel_count + channel;
      const uint64_t fraction = reader.read_field(fraction_bits);
      if (is_split) {
        tiles.low_fractions[index] = static_cast<double>(static_cast<int64_t>(fraction & low_mask)) * unit;
        checksum += std::bit_cast<uint64_t>(tiles.low_fractions[index]);
      }
      // C is the sum of the cross terms minus each B_i * A_i, so one integer convolution serves both.
      Word integer = (pixel.is_owned ? 0 : static_cast<Word>(reader.read_field(ring_bits))) -
                     (pixel.is_inside ? input_mask[pixel.input_pixel_index * channel_count + channel] : 0);
      if constexpr (kIsWide<Word>) {
        constexpr Word kHalf = Word{1} << (kExactFractionBits - 1);
        integer = (integer << kExactFractionBits) + (fraction >> (fraction_bits - kExactFractionBits)) - kHalf;
      } else {
        tiles.fractions[index] = static_cast<double>(static_cast<int64_t>(fraction & ~low_mask)) * unit - 0.5;
        checksum += std::bit_cast<uint64_t>(tiles.fractions[index]);
      }
      tiles.integers[index] = integer;
      checksum += integer;
    }
  });
  checksum_.add_checksum(checksum);
}

template <ring::RingWord Word>
void BasicTripleReader<Word>::multiply_polynomials(const Step& step) {
  const Panel& panel = layout_.panels[step.index];
  const Opening& opening = layout_.get_opening(panel);
  const size_t key_index = opening.first_key_index + step.part_index;
  const TileOutputs outputs = layout_.list_tile_outputs(layout_.get_product(panel), step.part_index);
  const double scale = std::ldexp(1, static_cast<int>(opening.ring_bits)) / static_cast<double>(kPrimes[0]);
  FloatArray batch(layout_.get_batch_size());
  uint64_t* sums = sums_.begin_update(panel, outputs.output_pixels);
  for (size_t index = 0; index * kLaneCount < panel.output_channels.get_size(); ++index) {
    std::ranges::copy(writer_.get_mask().get_blinding_secrets(step.index, index), batch.begin());
    subtract_products({keys_[key_index], digests_.get_batch(step.index, index), writer_.get_secret(key_index)},
                      opening.pixel_stride, batch);
    add_scaled_batch(
        PanelProduct<Word>{.window_origins = outputs.window_origins, .output_pixels = outputs.output_pixels},
        batch.data(), scale, sums + index * kLaneCount);
  }
  sums_.end_update(panel, outputs.output_pixels);
}

template <ring::RingWord Word>
void BasicTripleReader<Word>::convolve_tile(const Step& step) {
  const Panel& panel = layout_.panels[step.index];
  const Product& product = layout_.get_product(panel);
  const Opening& opening = layout_.get_opening(panel);
  const TileOutputs outputs = layout_.list_tile_outputs(product, step.part_index);
  const std::vector<uint32_t> tap_offsets = layout_.list_tap_offsets(product);
  const PanelProduct<Word> operands{
      .weights = writer_.get_mask().get_weights(step.index).data(),
      .tap_offsets = tap_offsets,
      .channel_count = panel.input_channels.get_size(),
      .input_pixel_size = opening.shape.channel_count,
      .block_term_count = opening.precision.block_term_count,
      .window_origins = std::span(outputs.window_origins).subspan(step.range.begin, step.range.get_size()),
      .output_pixels = std::span(outputs.output_pixels).subspan(step.range.begin, step.range.get_size())};
  const Tiles& tiles = tiles_[product.opening_index];
  const size_t first_index =
      step.part_index * opening.get_tile_pixel_count() * opening.shape.channel_count + panel.input_channels.begin;
  uint64_t* sums = sums_.begin_update(panel, operands.output_pixels);
  if constexpr (!kIsWide<Word>) {
    convolve_fractions(operands, &tiles.fractions[first_index], sums);
  }
  if (opening.precision.is_split) {
    convolve_fractions(operands, &tiles.low_fractions[first_index], sums);
  }
  convolve_integers(operands, &tiles.integers[first_index], sums);
  sums_.end_update(panel, operands.output_pixels);
}

template class BasicTripleReader<uint32_t>;
template class BasicTripleReader<uint64_t>;

}  // namespace twinfer::lattice
