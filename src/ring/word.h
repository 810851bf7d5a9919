// The words that hold ring elements. A ring of up to 32 bits takes uint32_t, and a wider one uint64_t.
#pragma once

#include <concepts>
#include <cstdint>

#include "base/buffer.h"

namespace twinfer::ring {

template <typename Word>
concept RingWord = std::same_as<Word, uint32_t> || std::same_as<Word, uint64_t>;

template <RingWord Word>
inline constexpr unsigned kWordBits = 8 * sizeof(Word);

// The low `ring_bits` bits; 1 <= ring_bits <= kWordBits<Word>.
template <RingWord Word>
constexpr Word get_ring_mask(unsigned ring_bits) {
  return ~Word{0} >> (kWordBits<Word> - ring_bits);
}

using WideRingArray = SecretArray<uint64_t>;

}  // namespace twinfer::ring
