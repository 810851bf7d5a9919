// Element-wise arithmetic modulo 2^32.
#pragma once

#include <cstdint>
#include <span>

namespace twinfer::ring {

inline constexpr uint32_t kMinusOne = UINT32_MAX;

// sum[i] += multiplier * values[i]. The spans have equal sizes.
void multiply_add(std::span<const uint32_t> values, uint32_t multiplier, std::span<uint32_t> sum);

}  // namespace twinfer::ring
