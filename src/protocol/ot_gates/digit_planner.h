// Chooses the digits of each field by building the gate for every candidate. Thread-safe. The candidates' costs are
// cached by width.
#pragma once

#include "protocol/gates/gate.h"
#include "protocol/ot_gates/descriptions.h"

namespace twinfer::protocol {

CarryDigits choose_carry_digits(unsigned bit_count, CarryLevels levels, const CostWeights& weights);
OtRequantizeDigits choose_requantize_digits(const RequantizeWidths& widths, GuardBit guard_bit, CarryLevels levels,
                                            const CostWeights& weights);

inline constexpr size_t kMaxLongGroupSize = 4;
// For describe_long_requantize(), with a `group_size` from 1 to that.
OtRequantizeDigits choose_long_requantize_digits(const RequantizeWidths& widths, GuardBit guard_bit, CarryLevels levels,
                                                 size_t group_size, const CostWeights& weights);

}  // namespace twinfer::protocol
