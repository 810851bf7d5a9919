// Element-wise arithmetic modulo 2^32 or 2^64.
#pragma once

#include <cstdint>
#include <span>

namespace twinfer::ring {

inline constexpr uint32_t kMinusOne = UINT32_MAX;

// sum[i] += multiplier * values[i]. The spans have equal sizes.
void multiply_add(std::span<const uint32_t> values, uint32_t multiplier, std::span<uint32_t> sum);
void multiply_add(std::span<const uint64_t> values, uint64_t multiplier, std::span<uint64_t> sum);

// difference[i] = (difference[i] - values[i]) modulo 2^ring_bits, with zeros above. The spans have equal sizes.
void subtract_in_ring(std::span<const uint32_t> values, unsigned ring_bits, std::span<uint32_t> difference);
void subtract_in_ring(std::span<const uint64_t> values, unsigned ring_bits, std::span<uint64_t> difference);

// sum_of_sums[i] += sum[i], and then sum[i] += values[i]. The spans have equal sizes, which are multiples of 16.
void add_running_sums(std::span<const uint32_t> values, std::span<uint32_t> sum, std::span<uint32_t> sum_of_sums);
void add_running_sums(std::span<const uint64_t> values, std::span<uint64_t> sum, std::span<uint64_t> sum_of_sums);

// The sum modulo 2^64, which any change within one value alters. It is as secret as the values.
uint64_t compute_checksum(std::span<const uint32_t> values);
uint64_t compute_checksum(std::span<const uint64_t> values);
// Likewise for any change within one of the 64-bit words of an array's memory.
uint64_t compute_byte_checksum(std::span<const std::byte> bytes);
template <typename Array>
uint64_t compute_array_checksum(const Array& array) {
  return compute_byte_checksum(std::as_bytes(std::span(array)));
}
template <typename Arrays>
uint64_t compute_total_checksum(const Arrays& arrays) {
  uint64_t checksum = 0;
  for (const auto& array : arrays) {
    checksum += compute_array_checksum(array);
  }
  return checksum;
}

}  // namespace twinfer::ring
