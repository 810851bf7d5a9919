#include "ring/elementwise.h"

#include <bit>
#include <cstring>
#include <numeric>

#include "base/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "ring/elementwise.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinfer::ring::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// A pool reads a tensor one pixel per call, so the prefetch extends past `values`.
constexpr size_t kPrefetchBytes = 4096;

void multiply_add_values(std::span<const uint32_t> values, uint32_t multiplier, uint32_t ring_mask, uint32_t* sum) {
  const hn::ScalableTag<uint32_t> tag;
  size_t index = 0;
  for (; index + hn::Lanes(tag) <= values.size(); index += hn::Lanes(tag)) {
    __builtin_prefetch(std::bit_cast<const void*>(reinterpret_cast<uintptr_t>(&values[index]) + kPrefetchBytes), 0, 2);
    const auto product = hn::Mul(hn::LoadU(tag, &values[index]), hn::Set(tag, multiplier));
    hn::StoreU(hn::And(hn::Add(hn::LoadU(tag, sum + index), product), hn::Set(tag, ring_mask)), tag, sum + index);
  }
  for (; index < values.size(); ++index) {
    sum[index] = (sum[index] + multiplier * values[index]) & ring_mask;
  }
}

}  // namespace twinfer::ring::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::ring {

HWY_EXPORT(multiply_add_values);

void multiply_add(std::span<const uint32_t> values, uint32_t multiplier, std::span<uint32_t> sum) {
  TWINFER_CHECK(values.size() == sum.size());
  HWY_DYNAMIC_DISPATCH(multiply_add_values)(values, multiplier, UINT32_MAX, sum.data());
}

void subtract_in_ring(std::span<const uint32_t> values, unsigned ring_bits, std::span<uint32_t> difference) {
  TWINFER_CHECK(values.size() == difference.size() && ring_bits >= 1 && ring_bits <= 32);
  HWY_DYNAMIC_DISPATCH(multiply_add_values)(values, kMinusOne, UINT32_MAX >> (32 - ring_bits), difference.data());
}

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
