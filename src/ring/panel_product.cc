#include "ring/panel_product.h"

#include <algorithm>

#include "ring/range.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "ring/panel_product.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinfer::ring::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<uint32_t, kPanelWidth / 2>;
using Vector = hn::Vec<Tag>;
constexpr size_t kLaneCount = hn::MaxLanes(Tag());
// A register block has two accumulators per pixel. AVX-512 has 32 registers, and AVX2 has 16.
constexpr size_t kMaxPixelCount = kLaneCount == 16 ? 8 : 5;

HWY_INLINE void store_sum(Vector sum, size_t channel_count, bool is_accumulating, uint32_t* output) {
  const Tag tag;
  if (HWY_LIKELY(channel_count >= kLaneCount)) {
    hn::StoreU(is_accumulating ? hn::Add(sum, hn::LoadU(tag, output)) : sum, tag, output);
    return;
  }
  uint32_t lanes[kLaneCount];
  hn::StoreU(sum, tag, lanes);
  for (size_t lane = 0; lane < channel_count; ++lane) {
    output[lane] = lanes[lane] + (is_accumulating ? output[lane] : 0);
  }
}

template <size_t kPixelCount, size_t kVectorCount>
HWY_NOINLINE void multiply_block(const PanelProduct& product, const PixelOffsets* pixels, size_t first_channel) {
  // A row has two cache lines, and consecutive blocks of pixels fetch one each.
  const size_t block_index = static_cast<size_t>(pixels - product.pixels.data() + kMaxPixelCount - 1) / kMaxPixelCount;
  const size_t prefetch_distance = product.prefetch_distance + block_index % 2 * (kPanelWidth / 2);
  const Tag tag;
  Vector sums[kPixelCount][kVectorCount];
  const uint32_t* inputs[kPixelCount];
#pragma GCC unroll 8
  for (size_t pixel = 0; pixel < kPixelCount; ++pixel) {
    inputs[pixel] = product.input + pixels[pixel].input;
    for (Vector& sum : sums[pixel]) {
      sum = hn::Zero(tag);
    }
  }
  for (const Segment& segment : product.segments) {
    const uint32_t* row = product.panel + segment.panel_row * kPanelWidth + first_channel;
    const size_t end = segment.input_offset + segment.length;
    for (size_t offset = segment.input_offset; offset != end; ++offset, row += kPanelWidth) {
      __builtin_prefetch(row + prefetch_distance, 0, 2);
      Vector weights[kVectorCount];
      for (size_t vector = 0; vector < kVectorCount; ++vector) {
        weights[vector] = hn::Load(tag, row + vector * kLaneCount);
      }
#pragma GCC unroll 8
      for (size_t pixel = 0; pixel < kPixelCount; ++pixel) {
        const Vector value = hn::Set(tag, inputs[pixel][offset]);
        for (size_t vector = 0; vector < kVectorCount; ++vector) {
          sums[pixel][vector] = hn::Add(sums[pixel][vector], hn::Mul(value, weights[vector]));
        }
      }
    }
  }
  uint32_t* const output = product.output + first_channel;
  const size_t channel_count = product.channel_count - first_channel;
  const bool is_accumulating = product.is_accumulating;
#pragma GCC unroll 8
  for (size_t pixel = 0; pixel < kPixelCount; ++pixel) {
#pragma GCC unroll 2
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      store_sum(sums[pixel][vector], channel_count - vector * kLaneCount, is_accumulating,
                output + pixels[pixel].output + vector * kLaneCount);
    }
  }
}

// Selects the register block for `pixel_count` <= kPixelCount pixels.
template <size_t kPixelCount>
HWY_INLINE void multiply_pixels(const PanelProduct& product, const PixelOffsets* pixels, size_t pixel_count) {
  if constexpr (kPixelCount > 1) {
    if (pixel_count < kPixelCount) {
      return multiply_pixels<kPixelCount - 1>(product, pixels, pixel_count);
    }
  }
  for (size_t channel = 0; channel < product.channel_count; channel += 2 * kLaneCount) {
    if (product.channel_count - channel > kLaneCount) {
      multiply_block<kPixelCount, 2>(product, pixels, channel);
    } else {
      multiply_block<kPixelCount, 1>(product, pixels, channel);
    }
  }
}

void multiply_panel(const PanelProduct& product) {
  // The last two blocks are balanced, because a block of one or two pixels is bound by the loads of its weights.
  for (std::span<const PixelOffsets> pixels = product.pixels; !pixels.empty();) {
    const size_t pixel_count = pixels.size() <= kMaxPixelCount
                                   ? pixels.size()
                                   : std::min(kMaxPixelCount, divide_rounding_up(pixels.size(), 2));
    multiply_pixels<kMaxPixelCount>(product, pixels.data(), pixel_count);
    pixels = pixels.subspan(pixel_count);
  }
}

}  // namespace twinfer::ring::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::ring {

HWY_EXPORT(multiply_panel);

void compute_panel_product(const PanelProduct& product) { HWY_DYNAMIC_DISPATCH(multiply_panel)(product); }

}  // namespace twinfer::ring
#endif
