// The requantize gate in two flights: distributed point functions replace the threshold tables and the second flight.
// One key compares the low field with the mask's, and one key, evaluated at three points, the bits above.
#pragma once

#include "protocol/gates/gate.h"

namespace twinfer::protocol {

// Both parties need the keys' correction words, which the Gate interface gives to only one. So the gate keeps them in
// its own memory, is not thread-safe and must not be used outside benchmarks and tests.
std::unique_ptr<Gate> create_point_function_gate(const RequantizeWidths& widths);

// The dealer bits per element that get_cost() omits: one copy of the correction words for each party.
unsigned count_key_bits(const RequantizeWidths& widths);

}  // namespace twinfer::protocol
