#include "protocol/range_sum.h"

#include <array>
#include <cstring>
#include <functional>
#include <numeric>

#include "base/check.h"
#include "protocol/gates/block_program.h"
#include "protocol/material.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "protocol/range_sum.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must precede highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinfer::protocol {
namespace HWY_NAMESPACE {

// The sum of left[i] * right[i], modulo x^64 + x^4 + x^3 + x + 1, by Horner's rule over the bits of `right`. Both are
// 64-byte aligned, and `count` is a multiple of 8.
uint64_t sum_field_products(const uint64_t* left, const uint64_t* right, size_t count) {
  namespace hn = hwy::HWY_NAMESPACE;
  const hn::CappedTag<uint64_t, 8> tag;
  auto sum = hn::Zero(tag);
  for (unsigned bit_index = 64; bit_index-- > 0;) {
    const auto overflows = hn::TestBit(sum, hn::Set(tag, uint64_t{1} << 63));
    sum = hn::Xor(hn::Add(sum, sum), hn::IfThenElseZero(overflows, hn::Set(tag, 0x1B)));
    const auto bit = hn::Set(tag, uint64_t{1} << bit_index);
    for (size_t index = 0; index < count; index += hn::Lanes(tag)) {
      sum =
          hn::Xor(sum, hn::IfThenElseZero(hn::TestBit(hn::Load(tag, right + index), bit), hn::Load(tag, left + index)));
    }
  }
  std::array<uint64_t, 8> lanes{};
  hn::StoreU(sum, tag, lanes.data());
  return std::reduce(lanes.begin(), lanes.end(), uint64_t{0}, std::bit_xor());
}

}  // namespace HWY_NAMESPACE
}  // namespace twinfer::protocol
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::protocol {
namespace {

constexpr size_t kFieldElementsPerPlane = kPlaneBytes / sizeof(uint64_t);
using PieceFieldElements = std::array<uint64_t, kMaxPieceBlockCount * kFieldElementsPerPlane>;

// Keeps the bits of the plane's first `element_count` elements.
void clear_padding(std::span<uint64_t> plane, size_t element_count) {
  for (size_t element = element_count; element < ring::kBlockElementCount; ++element) {
    const size_t bit_index = element % kLanesPerPlane * kPlanesPerWord + element / kLanesPerPlane;
    plane[bit_index / 64] &= ~(uint64_t{1} << bit_index % 64);
  }
}

}  // namespace

HWY_EXPORT(sum_field_products);

uint64_t read_range_sum(std::span<const uint32_t> output_share) {
  const auto words = output_share.last<kRangeSumWordCount>();
  return uint64_t{words[1]} << 32 | words[0];
}

void RangeSum::add_planes(uint32_t gate_index, ring::Range blocks, size_t element_count, Bytes planes) {
  TWINFER_CHECK(blocks.get_size() <= kMaxPieceBlockCount && planes.size() == blocks.get_size() * kPlaneBytes);
  const size_t count = blocks.get_size() * kFieldElementsPerPlane;
  alignas(64) PieceFieldElements keys;
  prg_.fill_words({gate_index}, blocks.begin * kFieldElementsPerPlane, std::span(keys).first(count));
  alignas(64) PieceFieldElements shares;
  std::memcpy(shares.data(), planes.data(), planes.size());
  clear_padding(std::span(shares).first(count).last(kFieldElementsPerPlane),
                element_count - (blocks.end - 1) * ring::kBlockElementCount);
  const uint64_t term = HWY_DYNAMIC_DISPATCH(sum_field_products)(keys.data(), shares.data(), count);
  sum_ ^= term;
  complement_ ^= term;
}

void RangeSum::write_words(std::span<uint32_t, kRangeSumWordCount> words) {
  prg_.check_key();
  const uint64_t sum = sum_;
  words[0] = static_cast<uint32_t>(sum);
  words[1] = static_cast<uint32_t>(sum >> 32);
  has_mismatch_ = sum != ~complement_;
}

}  // namespace twinfer::protocol
#endif
