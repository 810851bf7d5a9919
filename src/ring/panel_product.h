// The GEMM microkernel that all dense convolutions share. A panel is a matrix of weights with kPanelWidth output
// channels per row, stored row by row.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace twinfer::ring {

inline constexpr size_t kPanelWidth = 32;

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
struct PanelProduct {
  const uint32_t* input = nullptr;
  const uint32_t* panel = nullptr;  // 64-byte aligned.
  uint32_t* output = nullptr;
  std::span<const Segment> segments;
  std::span<const PixelOffsets> pixels;
  size_t channel_count = kPanelWidth;
  bool is_accumulating = true;   // Whether the sum is added to the output or replaces it.
  size_t prefetch_distance = 0;  // From `panel` to the one that will be used next.
};

void compute_panel_product(const PanelProduct& product);

}  // namespace twinfer::ring
