// Products of 64-bit words and a panel of weights, modulo a power of two. They are exact, and no branch or address
// depends on a value.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "ring/range.h"

namespace twinfer::lattice {

// Each output is reduced modulo 2^product_bits, shifted left by `shift`, and added to
// sums[output pixel * kPanelWidth + output channel].
struct WordProduct {
  const uint64_t* weights = nullptr;  // kPanelWidth for each term.
  const uint64_t* input = nullptr;
  size_t input_pixel_size = 0;
  std::span<const uint32_t> window_origins;
  std::span<const uint32_t> output_pixels;
  unsigned product_bits = 64;
  unsigned shift = 0;
};

// Term t of output_pixels[i] reads input[window_origins[i] * input_pixel_size + input_offsets[t]].
void convolve_words(const WordProduct& product, std::span<const size_t> input_offsets, uint64_t* sums);

inline constexpr size_t kWinogradTileSize = 4;
// Winograd's algorithm computes each output times 2^kWinogradExtraBits.
inline constexpr unsigned kWinogradExtraBits = 2;

// A window of 3x3 pixels with stride 1, whose terms are ordered by tap and then by channel. The input is indexed by
// slices of kLaneCount channels, by pixel and then by channel.
struct DenseWindow {
  ring::Range channels;  // Whole slices.
  size_t input_row_size = 0;
  size_t input_pixel_count = 0;
  size_t output_column_count = 0;  // The outputs are whole rows of this size.
};

// With a quarter of the multiplications. Requires product_bits + kWinogradExtraBits <= 64 and shift >=
// kWinogradExtraBits.
void convolve_dense_window(const WordProduct& product, const DenseWindow& window, uint64_t* sums);

}  // namespace twinfer::lattice
