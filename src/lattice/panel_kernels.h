// Products of a tile and a panel of weights. They are added to 64-bit sums with get_fixed_point_bits() fractional bits,
// indexed by output pixel and then by the panel's kPanelWidth channels. The order of each sum is the same on every
// instruction set, and no branch or address depends on a value.
#pragma once

#include <cstdint>
#include <span>

#include "ring/word.h"

namespace twinfer::lattice {

// Output pixel output_pixels[i] gets the sum over t and c of
// weights[t * channel_count + c] * input[(window_origins[i] + tap_offsets[t]) * input_pixel_size + c].
template <ring::RingWord Word>
struct PanelProduct {
  const std::make_signed_t<Word>* weights = nullptr;  // kPanelWidth for each term.
  std::span<const uint32_t> tap_offsets;
  size_t channel_count = 0;
  size_t input_pixel_size = 0;
  size_t block_term_count = 0;
  std::span<const uint32_t> window_origins;
  std::span<const uint32_t> output_pixels;
};

// Requires inputs of magnitude at most 1/2.
template <ring::RingWord Word>
void convolve_fractions(const PanelProduct<Word>& product, const double* input, uint64_t* sums);
// A 64-bit input has kExactFractionBits fractional bits.
template <ring::RingWord Word>
void convolve_integers(const PanelProduct<Word>& product, const Word* input, uint64_t* sums);

// Adds scale * batch[window_origins[i] * kLaneCount + lane] to sums[output_pixels[i] * kPanelWidth + lane].
template <ring::RingWord Word>
void add_scaled_batch(const PanelProduct<Word>& product, const double* batch, double scale, uint64_t* sums);

}  // namespace twinfer::lattice
