#include "ring/elementwise.h"

#include <array>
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

// Adds the values at `bytes`, which need not be aligned. A long array is usually not in the cache.
template <typename Value>
HWY_INLINE uint64_t sum_values(const std::byte* bytes, size_t value_count) {
  constexpr size_t kLineBytes = 64;
  constexpr size_t kLineValueCount = kLineBytes / sizeof(Value);
  const hn::CappedTag<uint64_t, kLineBytes / sizeof(uint64_t)> tag;
  auto sums = hn::Zero(tag);
  auto high_sums = hn::Zero(tag);
  size_t index = 0;
  for (; index + kLineValueCount <= value_count; index += kLineValueCount) {
    const std::byte* line = bytes + index * sizeof(Value);
    __builtin_prefetch(std::bit_cast<const void*>(reinterpret_cast<uintptr_t>(line) + kPrefetchBytes), 0, 2);
    for (size_t offset = 0; offset < kLineBytes; offset += hn::Lanes(tag) * sizeof(uint64_t)) {
      const auto words = hn::LoadU(tag, reinterpret_cast<const uint64_t*>(line + offset));
      sums = hn::Add(sums, words);
      if constexpr (sizeof(Value) == sizeof(uint32_t)) {
        high_sums = hn::Add(high_sums, hn::ShiftRight<32>(words));
      }
    }
  }
  // Moves the high half of each word from bit 32 to bit 0.
  sums = hn::Add(hn::Sub(sums, hn::ShiftLeft<32>(high_sums)), high_sums);
  // SumOfLanes() adds signed words with AVX-512, whose overflow is undefined.
  std::array<uint64_t, hn::MaxLanes(tag)> lanes{};
  hn::StoreU(sums, tag, lanes.data());
  uint64_t sum = std::accumulate(lanes.begin(), lanes.end(), uint64_t{0});
  for (; index < value_count; ++index) {
    Value value = 0;
    std::memcpy(&value, bytes + index * sizeof(Value), sizeof(Value));
    sum += value;
  }
  return sum;
}

uint64_t sum_narrow(const std::byte* bytes, size_t value_count) { return sum_values<uint32_t>(bytes, value_count); }
uint64_t sum_wide(const std::byte* bytes, size_t value_count) { return sum_values<uint64_t>(bytes, value_count); }

template <typename Word>
HWY_INLINE void add_running_values(std::span<const Word> values, Word* sum, Word* sum_of_sums) {
  const hn::CappedTag<Word, 16> tag;
  for (size_t index = 0; index < values.size(); index += hn::Lanes(tag)) {
    const auto earlier_sum = hn::LoadU(tag, sum + index);
    hn::StoreU(hn::Add(hn::LoadU(tag, sum_of_sums + index), earlier_sum), tag, sum_of_sums + index);
    hn::StoreU(hn::Add(earlier_sum, hn::LoadU(tag, &values[index])), tag, sum + index);
  }
}

void add_running_narrow(std::span<const uint32_t> values, uint32_t* sum, uint32_t* sum_of_sums) {
  add_running_values(values, sum, sum_of_sums);
}

void add_running_wide(std::span<const uint64_t> values, uint64_t* sum, uint64_t* sum_of_sums) {
  add_running_values(values, sum, sum_of_sums);
}

}  // namespace twinfer::ring::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::ring {

HWY_EXPORT(multiply_add_narrow);
HWY_EXPORT(multiply_add_wide);
HWY_EXPORT(add_running_narrow);
HWY_EXPORT(add_running_wide);
HWY_EXPORT(sum_narrow);
HWY_EXPORT(sum_wide);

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

void add_running_sums(std::span<const uint32_t> values, std::span<uint32_t> sum, std::span<uint32_t> sum_of_sums) {
  TWINFER_CHECK(values.size() % 16 == 0 && values.size() == sum.size() && values.size() == sum_of_sums.size());
  HWY_DYNAMIC_DISPATCH(add_running_narrow)(values, sum.data(), sum_of_sums.data());
}

void add_running_sums(std::span<const uint64_t> values, std::span<uint64_t> sum, std::span<uint64_t> sum_of_sums) {
  TWINFER_CHECK(values.size() % 16 == 0 && values.size() == sum.size() && values.size() == sum_of_sums.size());
  HWY_DYNAMIC_DISPATCH(add_running_wide)(values, sum.data(), sum_of_sums.data());
}

uint64_t compute_checksum(std::span<const uint64_t> values) { return compute_byte_checksum(std::as_bytes(values)); }

uint64_t compute_checksum(std::span<const uint32_t> values) {
  return HWY_DYNAMIC_DISPATCH(sum_narrow)(std::as_bytes(values).data(), values.size());
}

uint64_t compute_byte_checksum(std::span<const std::byte> bytes) {
  const size_t word_count = bytes.size() / sizeof(uint64_t);
  uint64_t checksum = HWY_DYNAMIC_DISPATCH(sum_wide)(bytes.data(), word_count);
  for (size_t offset = word_count * sizeof(uint64_t); offset < bytes.size(); ++offset) {
    checksum += std::to_integer<uint64_t>(bytes[offset]) << (offset % sizeof(uint64_t) * 8);
  }
  return checksum;
}

}  // namespace twinfer::ring
#endif
