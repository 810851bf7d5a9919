#include "ring/panel_product.h"

#include <algorithm>

#include "ring/range.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "ring/panel_product.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "ring/word_product-inl.h"

HWY_BEFORE_NAMESPACE();
namespace twinfer::ring::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kCacheLineBytes = 64;
template <typename Word>
using Tag = hn::CappedTag<Word, kCacheLineBytes / sizeof(Word)>;
template <typename Word>
constexpr size_t kLaneCount = hn::MaxLanes(Tag<Word>());
// A register block has two accumulators per pixel. AVX-512 has 32 registers, and AVX2 has 16.
constexpr size_t kMaxPixelCount = kLaneCount<uint32_t> == 16 ? 8 : 5;

template <typename Word>
HWY_INLINE void store_sum(hn::Vec<Tag<Word>> sum, size_t channel_count, bool is_accumulating, Word* output) {
  const Tag<Word> tag;
  if (HWY_LIKELY(channel_count >= kLaneCount<Word>)) {
    hn::StoreU(is_accumulating ? hn::Add(sum, hn::LoadU(tag, output)) : sum, tag, output);
    return;
  }
  Word lanes[kLaneCount<Word>];
  hn::StoreU(sum, tag, lanes);
  for (size_t lane = 0; lane < channel_count; ++lane) {
    output[lane] = lanes[lane] + (is_accumulating ? output[lane] : 0);
  }
}

template <unsigned kRingBits, size_t kPixelCount, size_t kVectorCount, typename Word>
HWY_NOINLINE void multiply_block(const PanelProduct<Word>& product, const PixelOffsets* pixels, size_t first_channel) {
  // A block reads two cache lines of a row, and consecutive blocks of pixels fetch one each.
  const size_t block_index = static_cast<size_t>(pixels - product.pixels.data() + kMaxPixelCount - 1) / kMaxPixelCount;
  const size_t prefetch_distance = product.prefetch_distance + block_index % 2 * (kCacheLineBytes / sizeof(Word));
  const Tag<Word> tag;
  using Vector = hn::Vec<Tag<Word>>;
  Vector sums[kPixelCount][kVectorCount];
  const Word* inputs[kPixelCount];
#pragma GCC unroll 8
  for (size_t pixel = 0; pixel < kPixelCount; ++pixel) {
    inputs[pixel] = product.input + pixels[pixel].input;
    for (Vector& sum : sums[pixel]) {
      sum = hn::Zero(tag);
    }
  }
  for (const Segment& segment : product.segments) {
    const Word* row = product.panel + segment.panel_row * kPanelWidth + first_channel;
    const size_t end = segment.input_offset + segment.length;
    for (size_t offset = segment.input_offset; offset != end; ++offset, row += kPanelWidth) {
      __builtin_prefetch(row + prefetch_distance, 0, 2);
      Vector weights[kVectorCount];
      for (size_t vector = 0; vector < kVectorCount; ++vector) {
        weights[vector] = hn::Load(tag, row + vector * kLaneCount<Word>);
      }
#pragma GCC unroll 8
      for (size_t pixel = 0; pixel < kPixelCount; ++pixel) {
        const Vector value = hn::Set(tag, inputs[pixel][offset]);
        for (size_t vector = 0; vector < kVectorCount; ++vector) {
          sums[pixel][vector] = multiply_add_words<kRingBits>(value, weights[vector], sums[pixel][vector]);
        }
      }
    }
  }
  Word* const output = product.output + first_channel;
  const size_t channel_count = product.channel_count - first_channel;
  const bool is_accumulating = product.is_accumulating;
#pragma GCC unroll 8
  for (size_t pixel = 0; pixel < kPixelCount; ++pixel) {
#pragma GCC unroll 2
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      store_sum<Word>(sums[pixel][vector], channel_count - vector * kLaneCount<Word>, is_accumulating,
                      output + pixels[pixel].output + vector * kLaneCount<Word>);
    }
  }
}

// Selects the register block for `pixel_count` <= kPixelCount pixels.
template <unsigned kRingBits, size_t kPixelCount, typename Word>
HWY_INLINE void multiply_pixels(const PanelProduct<Word>& product, const PixelOffsets* pixels, size_t pixel_count) {
  if constexpr (kPixelCount > 1) {
    if (pixel_count < kPixelCount) {
      return multiply_pixels<kRingBits, kPixelCount - 1>(product, pixels, pixel_count);
    }
  }
  for (size_t channel = 0; channel < product.channel_count; channel += 2 * kLaneCount<Word>) {
    if (product.channel_count - channel > kLaneCount<Word>) {
      multiply_block<kRingBits, kPixelCount, 2>(product, pixels, channel);
    } else {
      multiply_block<kRingBits, kPixelCount, 1>(product, pixels, channel);
    }
  }
}

template <unsigned kRingBits, typename Word>
HWY_INLINE void multiply_panel(const PanelProduct<Word>& product) {
  // The last two blocks are balanced, because a block of one or two pixels is bound by the loads of its weights.
  for (std::span<const PixelOffsets> pixels = product.pixels; !pixels.empty();) {
    const size_t pixel_count = pixels.size() <= kMaxPixelCount
                                   ? pixels.size()
                                   : std::min(kMaxPixelCount, divide_rounding_up(pixels.size(), 2));
    multiply_pixels<kRingBits, kMaxPixelCount>(product, pixels.data(), pixel_count);
    pixels = pixels.subspan(pixel_count);
  }
}

void multiply_narrow_panel(const PanelProduct<uint32_t>& product) { multiply_panel<32>(product); }

void multiply_wide_panel(const PanelProduct<uint64_t>& product) {
  if (HWY_TARGET == HWY_AVX3_DL && product.ring_bits <= kMaxFusedRingBits) {
    multiply_panel<kMaxFusedRingBits>(product);
  } else {
    multiply_panel<64>(product);
  }
}

}  // namespace twinfer::ring::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::ring {

HWY_EXPORT(multiply_narrow_panel);
HWY_EXPORT(multiply_wide_panel);

void compute_panel_product(const PanelProduct<uint32_t>& product) {
  HWY_DYNAMIC_DISPATCH(multiply_narrow_panel)(product);
}

void compute_panel_product(const PanelProduct<uint64_t>& product) {
  HWY_DYNAMIC_DISPATCH(multiply_wide_panel)(product);
}

}  // namespace twinfer::ring
#endif
