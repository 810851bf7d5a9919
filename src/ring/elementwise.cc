#include "ring/elementwise.h"

#include <bit>
#include <cstring>
#include <numeric>

#include "base/check.h"
#include "ring/word.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "ring/elementwise.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "ring/word_product-inl.h"

HWY_BEFORE_NAMESPACE();
namespace twinfer::ring::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// A pool reads a tensor one pixel per call, so the prefetch extends past `values`.
constexpr size_t kPrefetchBytes = 4096;

template <typename Word>
HWY_INLINE void multiply_add_values(std::span<const Word> values, Word multiplier, Word ring_mask, Word* sum) {
  const hn::ScalableTag<Word> tag;
  size_t index = 0;
  for (; index + hn::Lanes(tag) <= values.size(); index += hn::Lanes(tag)) {
    __builtin_prefetch(std::bit_cast<const void*>(reinterpret_cast<uintptr_t>(&values[index]) + kPrefetchBytes), 0, 2);
    const auto result = multiply_add_words<kWordBits<Word>>(hn::LoadU(tag, &values[index]), hn::Set(tag, multiplier),
                                                            hn::LoadU(tag, sum + index));
    hn::StoreU(hn::And(result, hn::Set(tag, ring_mask)), tag, sum + index);
  }
  for (; index < values.size(); ++index) {
    sum[index] = (sum[index] + multiplier * values[index]) & ring_mask;
  }
}

void multiply_add_narrow(std::span<const uint32_t> values, uint32_t multiplier, uint32_t ring_mask, uint32_t* sum) {
  multiply_add_values(values, multiplier, ring_mask, sum);
}

void multiply_add_wide(std::span<const uint64_t> values, uint64_t multiplier, uint64_t ring_mask, uint64_t* sum) {
  multiply_add_values(values, multiplier, ring_mask, sum);
}

}  // namespace twinfer::ring::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::ring {

HWY_EXPORT(multiply_add_narrow);
HWY_EXPORT(multiply_add_wide);

void multiply_add(std::span<const uint32_t> values, uint32_t multiplier, std::span<uint32_t> sum) {
  TWINFER_CHECK(values.size() == sum.size());
  HWY_DYNAMIC_DISPATCH(multiply_add_narrow)(values, multiplier, UINT32_MAX, sum.data());
}

void subtract_in_ring(std::span<const uint32_t> values, unsigned ring_bits, std::span<uint32_t> difference) {
  TWINFER_CHECK(values.size() == difference.size() && ring_bits >= 1 && ring_bits <= 32);
  HWY_DYNAMIC_DISPATCH(multiply_add_narrow)(values, kMinusOne, get_ring_mask<uint32_t>(ring_bits), difference.data());
}

void multiply_add(std::span<const uint64_t> values, uint64_t multiplier, std::span<uint64_t> sum) {
  TWINFER_CHECK(values.size() == sum.size());
  HWY_DYNAMIC_DISPATCH(multiply_add_wide)(values, multiplier, UINT64_MAX, sum.data());
}

void subtract_in_ring(std::span<const uint64_t> values, unsigned ring_bits, std::span<uint64_t> difference) {
  TWINFER_CHECK(values.size() == difference.size() && ring_bits >= 1 && ring_bits <= 64);
  HWY_DYNAMIC_DISPATCH(multiply_add_wide)(values, UINT64_MAX, get_ring_mask<uint64_t>(ring_bits), difference.data());
}

uint64_t compute_checksum(std::span<const uint64_t> values) { return compute_byte_checksum(std::as_bytes(values)); }

uint64_t compute_checksum(std::span<const uint32_t> values) {
  return std::accumulate(values.begin(), values.end(), uint64_t{0});
}

uint64_t compute_byte_checksum(std::span<const std::byte> bytes) {
  uint64_t checksum = 0;
  size_t offset = 0;
  for (; offset + sizeof(uint64_t) <= bytes.size(); offset += sizeof(uint64_t)) {
    uint64_t word = 0;
    std::memcpy(&word, &bytes[offset], sizeof(word));
    checksum += word;
  }
  for (; offset < bytes.size(); ++offset) {
    checksum += std::to_integer<uint64_t>(bytes[offset]) << (offset % sizeof(uint64_t) * 8);
  }
  return checksum;
}

}  // namespace twinfer::ring
#endif
