#include "lattice/short_fractions/short_triple_reader.h"

#include <cmath>

#include "lattice/bit_stream.h"
#include "lattice/panel_kernels.h"
#include "lattice/prefetch.h"
#include "lattice/short_fractions/word_kernels.h"

namespace twinfer::lattice {
namespace {

// The scaled spectra of the sums of both parties' digests or keys, divided by q.
FloatArray add_digests(const Layout& layout, Bytes own, Bytes received, const LaneBitCounts& dropped_bits) {
  constexpr Limb kSentBits{kShortModulusBits - kPrimeBits, kPrimeBits};
  auto words = ring::WideRingArray::create_zeroed(layout.get_batch_size());
  BitReader own_reader(own);
  BitReader partner_reader(received);
  visit_fields(words.size(), own.size(), dropped_bits, [&, values = words.data()](size_t index, unsigned shift) {
    values[index] = (own_reader.read_field(kPrimeBits - shift) + partner_reader.read_field(kPrimeBits - shift))
                    << (kSentBits.shift + shift);
  });
  FloatArray spectra(words.size());
  transform_limbs(words, kSentBits, std::ldexp(2, -int{kPrimeBits}) / static_cast<double>(layout.parameters.degree),
                  spectra);
  return spectra;
}

// Of each of a panel's terms in a tile, from the window's origin.
std::vector<size_t> list_input_offsets(const Layout& layout, const Panel& panel) {
  const Opening& opening = layout.get_opening(panel);
  const std::vector<uint32_t> tap_offsets = layout.list_tap_offsets(layout.get_product(panel));
  const size_t channel_count = panel.input_channels.get_size();
  std::vector<size_t> offsets(layout.count_terms(panel));
  for (size_t channel = 0; channel < channel_count; ++channel) {
    const size_t slice_index = opening.find_slice_index(panel.input_channels.begin + channel);
    for (size_t tap = 0; tap < tap_offsets.size(); ++tap) {
      offsets[tap * channel_count + channel] = tap_offsets[tap] * opening.get_slice_depth() + slice_index;
    }
  }
  return offsets;
}

}  // namespace

void OwnMessages::keep_message(size_t task_index, Bytes message) {
  if (!message.empty()) {
    checksum_->add_values(message);
    messages_[task_index + 1] = Buffer::copy_from(message);
  }
}

void OwnMessages::visit_steps(size_t task_index, Bytes received,
                              const std::function<void(const Step&, Bytes, Bytes)>& visit) {
  const Buffer own = std::move(messages_[task_index]);
  TWINFER_CHECK(schedule_.tasks[task_index].kind != TaskKind::kWrite && own.size() == received.size());
  lattice::visit_steps(schedule_, task_index, received, [&](const Step& step, Bytes part) {
    visit(step, Bytes(own).subspan(static_cast<size_t>(part.data() - received.data()), part.size()), part);
  });
  checksum_->subtract_values(Bytes(own));
}

void DigestSums::run_task(size_t task_index, Bytes received) {
  const Layout& layout = get_scheme().layout;
  own_messages_.visit_steps(task_index, received, [&](const Step& step, Bytes own, Bytes part) {
    if (step.kind == StepKind::kExchangeDigests) {
      store_batch(step, add_digests(layout, own, part, layout.get_dropped_digest_bits(layout.panels[step.index])));
    }
  });
}

ShortTripleReader::ShortTripleReader(const ShortBundleWriter& writer, const DigestSums& digests, bool rounds_up)
    : writer_(writer),
      digests_(digests),
      layout_(writer.get_mask().get_scheme().layout),
      own_messages_(writer.get_mask().get_scheme().bundle_schedule),
      keys_(layout_.key_count),
      sums_(layout_, rounds_up) {
  for (const Opening& opening : layout_.openings) {
    tiles_.emplace_back(opening.get_tile_count() * opening.get_tile_pixel_count() * opening.shape.channel_count);
  }
}

void ShortTripleReader::run_task(size_t task_index, Bytes received, const ProductSink& sink) {
  FloatArray scratch;  // Wiped once per task.
  own_messages_.visit_steps(task_index, received, [&](const Step& step, Bytes own, Bytes part) {
    if (step.kind == StepKind::kExchangeKeys) {
      const FloatArray batch = add_digests(layout_, own, part, layout_.get_dropped_key_bits(step.index));
      checksum_.add_checksum(distribute_lanes(batch, select_batch({0, keys_.size()}, step.index), keys_));
    } else if (step.kind == StepKind::kExchangeSamples) {
      read_samples(step, own, part);
    } else if (step.kind == StepKind::kMultiplyPolynomials) {
      multiply_polynomials(step, scratch);
    } else if (step.kind == StepKind::kConvolveFractions) {
      convolve_tile(step);
    } else if (step.kind == StepKind::kCheckPanel) {
      checksum_.add_checksum(writer_.get_mask().has_intact_panel(step.index) ? 0 : 1);
    } else if (step.kind == StepKind::kReleaseTiles) {
      checksum_.subtract_checksum(ring::compute_checksum(std::exchange(tiles_[step.index], {})));
    } else {
      sums_.run_step(step, sink);
    }
  });
}

bool ShortTripleReader::has_intact_memory() const {
  // The tiles of an opening that no window reads are never released.
  return ring::compute_total_checksum(keys_) + ring::compute_total_checksum(tiles_) == checksum_.get_balance() &&
         sums_.has_intact_memory() && own_messages_.has_intact_memory() && digests_.had_intact_messages() &&
         writer_.get_mask().get_polynomials().has_intact_batches();
}

void ShortTripleReader::read_samples(const Step& step, Bytes own, Bytes received) {
  const Opening& opening = layout_.openings[step.index];
  const size_t channel_count = opening.shape.channel_count;
  const unsigned ring_bits = opening.ring_bits;
  const unsigned fraction_bits = opening.precision.fraction_bits;
  uint64_t* tile = &tiles_[step.index][step.part_index * opening.get_tile_pixel_count() * channel_count];
  BitReader own_reader(own);
  BitReader partner_reader(received);
  uint64_t checksum = 0;
  const size_t slice_depth = opening.get_slice_depth();
  std::vector<size_t> slice_indices(channel_count);
  for (size_t channel = 0; channel < channel_count; ++channel) {
    slice_indices[channel] = opening.find_slice_index(channel);
  }
  visit_samples(opening, step, [&](const TilePixel& pixel, size_t pixel_index, ring::Range channels, size_t) {
    uint64_t* values = tile + pixel_index * slice_depth;
    prefetch_element(values, kPrefetchPixelCount * slice_depth + slice_indices[channels.begin]);
    for (size_t channel = channels.begin; channel < channels.end; ++channel) {
      // Each party's field exceeds its fraction by 1/2.
      uint64_t value = own_reader.read_field(fraction_bits) + partner_reader.read_field(fraction_bits) -
                       (uint64_t{1} << fraction_bits);
      if (!pixel.is_owned) {
        value += (own_reader.read_field(ring_bits) + partner_reader.read_field(ring_bits)) << fraction_bits;
      }
      values[slice_indices[channel]] = value;
      checksum += value;
    }
  });
  checksum_.add_checksum(checksum);
}

void ShortTripleReader::multiply_polynomials(const Step& step, FloatArray& batch) {
  const Panel& panel = layout_.panels[step.index];
  const Opening& opening = layout_.get_opening(panel);
  const size_t key_index = opening.first_key_index + step.part_index;
  TileOutputs outputs = layout_.list_tile_outputs(layout_.get_product(panel), step.part_index);
  const auto half_count = static_cast<uint32_t>(count_strided_values(layout_.parameters.degree, opening.pixel_stride));
  for (uint32_t& origin : outputs.window_origins) {
    origin = origin < half_count ? 2 * origin : 2 * (origin - half_count) + 1;
  }
  if (batch.empty()) {
    batch = FloatArray(layout_.get_batch_size());
  }
  uint64_t* sums = sums_.begin_update(panel, outputs.output_pixels);
  for (size_t index = 0; index * kLaneCount < panel.output_channels.get_size(); ++index) {
    const uint64_t digest_checksum =
        subtract_spectra(writer_.get_mask().get_blinding_secrets(step.index, index),
                         {keys_[key_index], digests_.get_batch(step.index, index), writer_.get_secret(key_index)},
                         opening.pixel_stride, batch);
    checksum_.add_checksum(digest_checksum == digests_.get_checksum(step.index, index) ? 0 : 1);
    add_scaled_batch<uint32_t>({.window_origins = outputs.window_origins, .output_pixels = outputs.output_pixels},
                               batch.data(), std::ldexp(1, static_cast<int>(opening.ring_bits)),
                               sums + index * kLaneCount);
  }
  sums_.end_update(panel, outputs.output_pixels);
}

void ShortTripleReader::convolve_tile(const Step& step) {
  const Panel& panel = layout_.panels[step.index];
  const Product& product = layout_.get_product(panel);
  const Opening& opening = layout_.get_opening(panel);
  const size_t channel_count = opening.shape.channel_count;
  const size_t first_pixel_index = step.part_index * opening.get_tile_pixel_count();
  const TileOutputs outputs = layout_.list_tile_outputs(product, step.part_index);
  const WordProduct operands{
      .weights = writer_.get_mask().get_weight_words(step.index),
      .input = &tiles_[product.opening_index][first_pixel_index * channel_count],
      .input_pixel_size = opening.get_slice_depth(),
      .window_origins = std::span(outputs.window_origins).subspan(step.range.begin, step.range.get_size()),
      .output_pixels = std::span(outputs.output_pixels).subspan(step.range.begin, step.range.get_size()),
      .product_bits = layout_.layers[product.use.layer_index].ring_bits + opening.precision.fraction_bits,
      .shift = get_fixed_point_bits(32) - opening.precision.fraction_bits};
  uint64_t* sums = sums_.begin_update(panel, operands.output_pixels);
  if (layout_.has_dense_window(panel)) {
    convolve_dense_window(
        operands, {panel.input_channels, opening.axes[1].extent, opening.get_tile_pixel_count(), outputs.column_count},
        sums);
  } else {
    convolve_words(operands, list_input_offsets(layout_, panel), sums);
  }
  sums_.end_update(panel, operands.output_pixels);
}

}  // namespace twinfer::lattice
