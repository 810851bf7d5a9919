// Converts between the words of a tensor and the 32-bit halves that an OtGate reads and writes. See GateRings.
#pragma once

#include <algorithm>

#include "protocol/tensor_store.h"

namespace twinfer::protocol {

// Two inputs of two halves each.
inline constexpr size_t kMaxHalvesPerElement = 4;

struct alignas(64) PieceHalves {
  std::array<uint32_t, kMaxHalvesPerElement * kMaxPieceBlockCount * ring::kBlockElementCount> words;

  std::span<uint32_t> get_blocks(ring::Range piece, size_t half_count) {
    return std::span(words).first(half_count * piece.get_size() * ring::kBlockElementCount);
  }
};

// `halves` has one block for each block of `words`, or two.
inline void split_words(std::span<const uint64_t> words, std::span<uint32_t> halves) {
  const size_t half_count = halves.size() / words.size();
  for (size_t index = 0; index < count_blocks(halves.size()); ++index) {
    const size_t block = index / half_count;
    const unsigned shift = index % half_count * 32;
    std::ranges::transform(select_units(words, {block, block + 1}, ring::kBlockElementCount),
                           &halves[index * ring::kBlockElementCount],
                           [shift](uint64_t word) { return static_cast<uint32_t>(word >> shift); });
  }
}

// The inverse. A missing upper half is 0.
template <ring::RingWord Word>
void join_halves(std::span<const uint32_t> halves, std::span<Word> words) {
  if (halves.size() == words.size()) {
    std::ranges::copy(halves, words.begin());
    return;
  }
  for (size_t block = 0; block < count_blocks(words.size()); ++block) {
    const std::span<const uint32_t> pair = select_units(halves, {block, block + 1}, 2 * ring::kBlockElementCount);
    std::ranges::transform(pair.first<ring::kBlockElementCount>(), pair.last<ring::kBlockElementCount>(),
                           &words[block * ring::kBlockElementCount],
                           [](uint32_t low, uint32_t high) { return static_cast<Word>(uint64_t{high} << 32 | low); });
  }
}

}  // namespace twinfer::protocol
