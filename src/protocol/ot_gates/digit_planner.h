// Chooses the digits of a requantize gate's upper fields by building the gate for every candidate. Thread-safe. The
// candidates' costs are cached by width.
#pragma once

#include "protocol/gates/gate.h"
#include "protocol/ot_gates/descriptions.h"

namespace twinfer::protocol {

CarryDigits choose_high_digits(const RequantizeWidths& widths, CarryLevels levels, const CostWeights& weights);
OtRequantizeDigits choose_requantize_digits(const RequantizeWidths& widths, GuardBit guard_bit, CarryLevels levels,
                                            const CostWeights& weights);

}  // namespace twinfer::protocol
