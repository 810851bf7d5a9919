#include "lattice/product_sums.h"

namespace twinfer::lattice {

template <ring::RingWord Word>
ProductSums<Word>::ProductSums(const Layout& layout, bool rounds_up) : layout_(layout), rounds_up_(rounds_up) {
  for (const Layer& layer : layout_.layers) {
    sums_.emplace_back(ring::divide_rounding_up(layer.shape.output.channel_count, kPanelWidth));
  }
}

template <ring::RingWord Word>
void ProductSums<Word>::run_step(const Step& step, const BasicProductSink<Word>& sink) {
  if (step.kind == StepKind::kClearSums) {
    const ring::Shape& shape = layout_.layers[step.index].shape.output;
    sums_[step.index][step.part_index / kPanelWidth] =
        SecretArray<uint64_t>::create_zeroed(size_t{shape.height} * shape.width * kPanelWidth);
  } else if (step.kind == StepKind::kEmitProduct) {
    emit_product(step, sink);
  } else if (step.kind == StepKind::kReleaseSums) {
    checksum_.subtract_checksum(ring::compute_total_checksum(sums_[step.index]));
    sums_[step.index].clear();
  }
}

template <ring::RingWord Word>
uint64_t* ProductSums<Word>::begin_update(const Panel& panel, std::span<const uint32_t> output_pixels) {
  checksum_.subtract_checksum(compute_checksum(panel, output_pixels));
  return get_sums(panel);
}

template <ring::RingWord Word>
void ProductSums<Word>::end_update(const Panel& panel, std::span<const uint32_t> output_pixels) {
  checksum_.add_checksum(compute_checksum(panel, output_pixels));
}

template <ring::RingWord Word>
uint64_t* ProductSums<Word>::get_sums(const Panel& panel) {
  const size_t sum_index = layout_.get_sum_index(layout_.get_product(panel).use.layer_index);
  return sums_[sum_index][panel.output_channels.begin / kPanelWidth].data();
}

template <ring::RingWord Word>
uint64_t ProductSums<Word>::compute_checksum(const Panel& panel, std::span<const uint32_t> output_pixels) {
  const uint64_t* sums = get_sums(panel);
  uint64_t checksum = 0;
  for (size_t first = 0, end = 1; first < output_pixels.size(); first = end++) {
    while (end < output_pixels.size() && output_pixels[end] == output_pixels[end - 1] + 1) {
      ++end;
    }
    checksum +=
        ring::compute_checksum(std::span(sums + output_pixels[first] * kPanelWidth, (end - first) * kPanelWidth));
  }
  return checksum;
}

template <ring::RingWord Word>
void ProductSums<Word>::emit_product(const Step& step, const BasicProductSink<Word>& sink) const {
  constexpr unsigned kFixedPointBits = get_fixed_point_bits(ring::kWordBits<Word>);
  // With the 3/4, the two sums add up to between C + 1/2 and C + 1. Each party drops less than 1/2, so the halves that
  // remain add up to C or C + 1/2.
  const uint64_t addend = rounds_up_ ? uint64_t{3} << (kFixedPointBits - 2) : 0;
  const size_t channel_count = layout_.layers[step.index].shape.output.channel_count;
  SecretArray<Word> shares(step.range.get_size());
  RingArray guard_bits(shares.size());
  size_t pixel = step.range.begin / channel_count;
  size_t channel = step.range.begin % channel_count;
  for (size_t index = 0; index < shares.size();) {
    const size_t lane = channel % kPanelWidth;
    const size_t count = std::min({kPanelWidth - lane, channel_count - channel, shares.size() - index});
    const uint64_t* sums = &sums_[step.index][channel / kPanelWidth][pixel * kPanelWidth + lane];
    for (size_t offset = 0; offset < count; ++offset, ++index) {
      shares[index] = static_cast<Word>((sums[offset] + addend) >> kFixedPointBits);
      guard_bits[index] = static_cast<uint32_t>((sums[offset] + addend) >> (kFixedPointBits - 1)) & 1;
    }
    if ((channel += count) == channel_count) {
      channel = 0;
      ++pixel;
    }
  }
  sink(step.index, step.range.begin, shares, guard_bits);
}

template class ProductSums<uint32_t>;
template class ProductSums<uint64_t>;

}  // namespace twinfer::lattice
