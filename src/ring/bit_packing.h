// Ring elements on the wire. Only the low `bit_count` bits of each element are stored. The layout is the same on
// every CPU.
#pragma once

#include <cstdint>
#include <span>

#include "base/buffer.h"

namespace twinfer::ring {

// Tensors are padded to whole blocks, and gates and messages handle whole blocks.
inline constexpr size_t kBlockElementCount = 512;
// The bytes that one bit per element of a block takes.
inline constexpr size_t kBlockBytesPerBit = kBlockElementCount / 8;

// `values` holds whole blocks, and `packed` has bit_count * kBlockBytesPerBit bytes per block; 1 <= bit_count <= 32.
// Within a block, element 16 * j + lane occupies bits [j * bit_count, (j + 1) * bit_count) of that lane's bit string,
// and word 16 * k + lane of the packed block holds bits [32 * k, 32 * k + 32) of the string.
void pack_bits(std::span<const uint32_t> values, unsigned bit_count, MutableBytes packed);

// The inverse of pack_bits. The bits above `bit_count` are zero.
void unpack_bits(Bytes packed, unsigned bit_count, std::span<uint32_t> values);

// The same for 1 <= bit_count <= 64. Up to 32 bits the layout is equal. A wider block is the packed block of the low
// 32 bits, followed by that of the remaining ones.
void pack_bits(std::span<const uint64_t> values, unsigned bit_count, MutableBytes packed);
void unpack_bits(Bytes packed, unsigned bit_count, std::span<uint64_t> values);

}  // namespace twinfer::ring
