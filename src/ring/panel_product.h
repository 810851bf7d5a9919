// The GEMM microkernel that all dense convolutions share. A panel is a matrix of weights with kPanelWidth output
// channels per row, stored row by row.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "ring/word.h"

namespace twinfer::ring {

inline constexpr size_t kPanelWidth = 32;
// Up to this width, 64-bit words can take AVX-512's 52-bit multiply-add.
inline constexpr unsigned kMaxFusedRingBits = 52;

// `length` consecutive inputs that multiply consecutive rows of a panel.
struct Segment {
  size_t input_offset = 0;  // Relative to a pixel's input offset.
  size_t panel_row = 0;
  size_t length = 0;
};

struct PixelOffsets {
  size_t input = 0;
  size_t output = 0;
};

// For each pixel and each channel < channel_count, the sum over all segments and k < segment.length of
//   input[pixel.input + segment.input_offset + k] * panel[(segment.panel_row + k) * kPanelWidth + channel]
// goes to output[pixel.output + channel].
template <RingWord Word>
struct PanelProduct {
  const Word* input = nullptr;
  const Word* panel = nullptr;  // 64-byte aligned.
  Word* output = nullptr;
  std::span<const Segment> segments;
  std::span<const PixelOffsets> pixels;
  size_t channel_count = kPanelWidth;
  bool is_accumulating = true;           // Whether the sum is added to the output or replaces it.
  size_t prefetch_distance = 0;          // From `panel` to the one that will be used next.
  unsigned ring_bits = kWordBits<Word>;  // Only these low bits of each output are defined.
};

void compute_panel_product(const PanelProduct<uint32_t>& product);
void compute_panel_product(const PanelProduct<uint64_t>& product);

}  // namespace twinfer::ring
