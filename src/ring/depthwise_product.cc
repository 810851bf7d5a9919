#include "ring/depthwise_product.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "ring/depthwise_product.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "ring/word_product-inl.h"

HWY_BEFORE_NAMESPACE();
namespace twinfer::ring::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Processes whole vectors from `channel` on, and passes the remaining channels to narrower vectors.
template <size_t kMaxLaneCount, typename Word>
HWY_INLINE void multiply_channels(const PanelProduct<Word>& product, const PixelOffsets& pixel, size_t channel) {
  const hn::CappedTag<Word, kMaxLaneCount> tag;
  const size_t channel_count = product.channel_count;
  for (; channel + hn::Lanes(tag) <= channel_count; channel += hn::Lanes(tag)) {
    const Word* input = product.input + pixel.input + channel;
    Word* output = product.output + pixel.output + channel;
    auto sum = hn::LoadU(tag, output);
    for (const Segment& tap : product.segments) {
      const auto weights = hn::LoadU(tag, product.panel + tap.panel_row * channel_count + channel);
      sum = multiply_add_words<kWordBits<Word>>(hn::LoadU(tag, input + tap.input_offset), weights, sum);
    }
    hn::StoreU(sum, tag, output);
  }
  if constexpr (kMaxLaneCount * sizeof(Word) > 16) {
    multiply_channels<16 / sizeof(Word)>(product, pixel, channel);
  } else {
    for (; channel < channel_count; ++channel) {
      for (const Segment& tap : product.segments) {
        product.output[pixel.output + channel] += product.input[pixel.input + channel + tap.input_offset] *
                                                  product.panel[tap.panel_row * channel_count + channel];
      }
    }
  }
}

template <typename Word>
HWY_INLINE void multiply_depthwise(const PanelProduct<Word>& product) {
  for (const PixelOffsets& pixel : product.pixels) {
    multiply_channels<64 / sizeof(Word)>(product, pixel, 0);
  }
}

void multiply_narrow_depthwise(const PanelProduct<uint32_t>& product) { multiply_depthwise(product); }
void multiply_wide_depthwise(const PanelProduct<uint64_t>& product) { multiply_depthwise(product); }

}  // namespace twinfer::ring::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::ring {

HWY_EXPORT(multiply_narrow_depthwise);
HWY_EXPORT(multiply_wide_depthwise);

void compute_depthwise_product(const PanelProduct<uint32_t>& product) {
  HWY_DYNAMIC_DISPATCH(multiply_narrow_depthwise)(product);
}

void compute_depthwise_product(const PanelProduct<uint64_t>& product) {
  HWY_DYNAMIC_DISPATCH(multiply_wide_depthwise)(product);
}

}  // namespace twinfer::ring
#endif
