#include "ring/bit_packing.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "ring/bit_packing.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinfer::ring::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kLaneCount = 16;
constexpr size_t kRowBytes = kLaneCount * sizeof(uint32_t);
using Tag = hn::CappedTag<uint32_t, kLaneCount>;
constexpr size_t kVectorBytes = hn::MaxLanes(Tag()) * sizeof(uint32_t);

// With a fixed width, the unrolled loops have constant shifts and no branches. Packed words are copied as bytes,
// because message payloads have no alignment.
template <unsigned kBitCount>
void pack_fixed_width(std::span<const uint32_t> values, uint8_t* packed) {
  const Tag tag;
  const auto mask = hn::Set(tag, ~uint32_t{0} >> (32 - kBitCount));
  for (size_t block = 0; block < values.size(); block += kBlockElementCount, packed += kBitCount * kRowBytes) {
    for (size_t lane = 0; lane < kLaneCount; lane += hn::Lanes(tag)) {
      uint8_t* destination = packed + lane * sizeof(uint32_t);
      auto word = hn::Zero(tag);
      unsigned filled_bit_count = 0;
#pragma GCC unroll 32
      for (size_t index = 0; index < kBlockElementCount; index += kLaneCount) {
        const auto value = hn::And(hn::LoadU(tag, values.data() + block + lane + index), mask);
        word = hn::Or(word, hn::ShiftLeftSame(value, filled_bit_count));
        filled_bit_count += kBitCount;
        if (filled_bit_count >= 32) {
          hwy::CopyBytes<kVectorBytes>(&word, destination);
          destination += kRowBytes;
          filled_bit_count -= 32;
          word = filled_bit_count == 0 ? hn::Zero(tag) : hn::ShiftRightSame(value, kBitCount - filled_bit_count);
        }
      }
    }
  }
}

template <unsigned kBitCount>
void unpack_fixed_width(const uint8_t* packed, std::span<uint32_t> values) {
  const Tag tag;
  const auto mask = hn::Set(tag, ~uint32_t{0} >> (32 - kBitCount));
  for (size_t block = 0; block < values.size(); block += kBlockElementCount, packed += kBitCount * kRowBytes) {
    for (size_t lane = 0; lane < kLaneCount; lane += hn::Lanes(tag)) {
      unsigned bit_offset = 0;
#pragma GCC unroll 32
      for (size_t index = 0; index < kBlockElementCount; index += kLaneCount, bit_offset += kBitCount) {
        const uint8_t* source = packed + bit_offset / 32 * kRowBytes + lane * sizeof(uint32_t);
        const unsigned shift = bit_offset % 32;
        auto word = hn::Zero(tag);
        hwy::CopyBytes<kVectorBytes>(source, &word.raw);
        auto value = hn::ShiftRightSame(word, shift);
        if (shift + kBitCount > 32) {
          hwy::CopyBytes<kVectorBytes>(source + kRowBytes, &word.raw);
          value = hn::Or(value, hn::ShiftLeftSame(word, 32 - shift));
        }
        hn::StoreU(hn::And(value, mask), tag, values.data() + block + lane + index);
      }
    }
  }
}

template <unsigned... kIndexes>
constexpr auto list_width_kernels(std::integer_sequence<unsigned, kIndexes...>) {
  return std::array{std::pair(&pack_fixed_width<kIndexes + 1>, &unpack_fixed_width<kIndexes + 1>)...};
}

constexpr auto kWidthKernels = list_width_kernels(std::make_integer_sequence<unsigned, 32>());

void pack_blocks(std::span<const uint32_t> values, unsigned bit_count, uint8_t* packed) {
  kWidthKernels[bit_count - 1].first(values, packed);
}

void unpack_blocks(const uint8_t* packed, unsigned bit_count, std::span<uint32_t> values) {
  kWidthKernels[bit_count - 1].second(packed, values);
}

void pack_wide_blocks(std::span<const uint64_t> values, unsigned bit_count, uint8_t* packed) {
  RingArray halves(kBlockElementCount);
  for (size_t block = 0; block < values.size(); block += kBlockElementCount) {
    for (unsigned shift = 0; shift < bit_count; shift += 32) {
      std::ranges::transform(values.subspan(block, kBlockElementCount), halves.begin(),
                             [shift](uint64_t value) { return static_cast<uint32_t>(value >> shift); });
      const unsigned half_bit_count = std::min(bit_count - shift, 32U);
      pack_blocks(halves, half_bit_count, packed);
      packed += half_bit_count * kBlockBytesPerBit;
    }
  }
}

void unpack_wide_blocks(const uint8_t* packed, unsigned bit_count, std::span<uint64_t> values) {
  RingArray halves = RingArray::create_zeroed(2 * kBlockElementCount);
  for (size_t block = 0; block < values.size(); block += kBlockElementCount) {
    for (unsigned shift = 0; shift < bit_count; shift += 32) {
      const unsigned half_bit_count = std::min(bit_count - shift, 32U);
      unpack_blocks(packed, half_bit_count,
                    std::span(halves).subspan(shift / 32 * kBlockElementCount, kBlockElementCount));
      packed += half_bit_count * kBlockBytesPerBit;
    }
    for (size_t index = 0; index < kBlockElementCount; ++index) {
      values[block + index] = halves[index] | uint64_t{halves[kBlockElementCount + index]} << 32;
    }
  }
}

}  // namespace twinfer::ring::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::ring {
namespace {

template <typename Word>
void check_sizes(std::span<Word> values, unsigned bit_count, size_t byte_count) {
  TWINFER_CHECK(bit_count >= 1 && bit_count <= 8 * sizeof(Word) && values.size() % kBlockElementCount == 0);
  TWINFER_CHECK(byte_count == values.size() / 8 * bit_count);
}

}  // namespace

HWY_EXPORT(pack_blocks);
HWY_EXPORT(unpack_blocks);
HWY_EXPORT(pack_wide_blocks);
HWY_EXPORT(unpack_wide_blocks);

void pack_bits(std::span<const uint32_t> values, unsigned bit_count, MutableBytes packed) {
  check_sizes(values, bit_count, packed.size());
  HWY_DYNAMIC_DISPATCH(pack_blocks)(values, bit_count, packed.data());
}

void unpack_bits(Bytes packed, unsigned bit_count, std::span<uint32_t> values) {
  check_sizes(values, bit_count, packed.size());
  HWY_DYNAMIC_DISPATCH(unpack_blocks)(packed.data(), bit_count, values);
}

void pack_bits(std::span<const uint64_t> values, unsigned bit_count, MutableBytes packed) {
  check_sizes(values, bit_count, packed.size());
  HWY_DYNAMIC_DISPATCH(pack_wide_blocks)(values, bit_count, packed.data());
}

void unpack_bits(Bytes packed, unsigned bit_count, std::span<uint64_t> values) {
  check_sizes(values, bit_count, packed.size());
  HWY_DYNAMIC_DISPATCH(unpack_wide_blocks)(packed.data(), bit_count, values);
}

}  // namespace twinfer::ring
#endif
