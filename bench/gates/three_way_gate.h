// max(x_0, x_1, 0) in three flights, which gives max(a, b, c) = c + max(a - c, b - c, 0) in one level.
//
// Flight 1 opens both inputs, which also opens x_0 - x_1 under the difference of the masks. The three signs are
// computed in parallel, and y = [x_0 >= x_1] ? [x_0 >= 0] * x_0 : [x_1 >= 0] * x_1.
#pragma once

#include "protocol/gates/gate.h"

namespace twinfer::protocol {

// Takes two blocks of input per block, without an input offset. The magnitudes of x_0, x_1 and x_0 - x_1 are below
// 2^(ring_bits - 1). The output is in the same ring.
std::unique_ptr<Gate> create_three_way_gate(unsigned ring_bits);

}  // namespace twinfer::protocol
