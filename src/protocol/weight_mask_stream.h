// The addresses of a weight mask's share B_i in the PRG of its seed, which has no other use.
#pragma once

#include <algorithm>

#include "ring/prg.h"

namespace twinfer::protocol {

inline ring::StreamId get_weight_mask_stream(size_t layer_index) { return {static_cast<uint32_t>(layer_index), 0}; }

// Writes B_i from `first_index` on. The index and the size are multiples of 16.
inline void expand_weight_mask(const ring::Prg& prg, size_t layer_index, size_t first_index, std::span<uint32_t> mask) {
  prg.fill_words(get_weight_mask_stream(layer_index), first_index, mask);
}

// The lower halves are the 32-bit words, since the triples and the scans may use different words.
inline void expand_weight_mask(const ring::Prg& prg, size_t layer_index, size_t first_index, std::span<uint64_t> mask) {
  RingArray low_words(mask.size());
  RingArray high_words(mask.size());
  expand_weight_mask(prg, layer_index, first_index, low_words);
  prg.fill_words({static_cast<uint32_t>(layer_index), 1}, first_index, high_words);
  std::ranges::transform(low_words, high_words, mask.begin(),
                         [](uint32_t low, uint32_t high) { return uint64_t{high} << 32 | low; });
}

}  // namespace twinfer::protocol
