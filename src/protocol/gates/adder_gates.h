// The conventional gates, as a baseline for the table gates: the same functions, ranges and outputs as in gate.h.
//
// The parties add their input shares with a Sklansky parallel-prefix adder on XOR shares, select the output bits with
// AND gates, and convert each output bit back to the ring. Each level of two-input AND gates takes one flight, and
// each AND gate one Beaver triple: two opened bits and one dealer bit.
#pragma once

#include "protocol/gates/gate.h"

namespace twinfer::protocol {

std::unique_ptr<Gate> create_adder_requantize_gate(const RequantizeWidths& widths);
std::unique_ptr<Gate> create_adder_rectify_gate(unsigned input_bits, unsigned output_bits, InputOffset input_offset);

}  // namespace twinfer::protocol
