#include "ring/depthwise_product.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "ring/depthwise_product.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinfer::ring::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Processes whole vectors from `channel` on, and passes the remaining channels to narrower vectors.
template <size_t kMaxLaneCount>
HWY_INLINE void multiply_channels(const PanelProduct& product, const PixelOffsets& pixel, size_t channel) {
  const hn::CappedTag<uint32_t, kMaxLaneCount> tag;
  const size_t channel_count = product.channel_count;
  for (; channel + hn::Lanes(tag) <= channel_count; channel += hn::Lanes(tag)) {
    const uint32_t* input = product.input + pixel.input + channel;
    uint32_t* output = product.output + pixel.output + channel;
    auto sum = hn::LoadU(tag, output);
    for (const Segment& tap : product.segments) {
      const auto weights = hn::LoadU(tag, product.panel + tap.panel_row * channel_count + channel);
      sum = hn::Add(sum, hn::Mul(hn::LoadU(tag, input + tap.input_offset), weights));
    }
    hn::StoreU(sum, tag, output);
  }
  if constexpr (kMaxLaneCount > 1) {
    multiply_channels<kMaxLaneCount / 4>(product, pixel, channel);
  }
}

void multiply_depthwise(const PanelProduct& product) {
  for (const PixelOffsets& pixel : product.pixels) {
    multiply_channels<16>(product, pixel, 0);
  }
}

}  // namespace twinfer::ring::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::ring {

HWY_EXPORT(multiply_depthwise);

void compute_depthwise_product(const PanelProduct& product) { HWY_DYNAMIC_DISPATCH(multiply_depthwise)(product); }

}  // namespace twinfer::ring
#endif
