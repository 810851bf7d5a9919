// The requantize gate with small digits, which a binary tree of two-input AND gates combines in one flight per level.
#pragma once

#include "protocol/gates/gate.h"

namespace twinfer::protocol {

// The low and the middle field have digits of at most `digit_bits` bits. The high field is one digit.
std::unique_ptr<Gate> create_digit_tree_gate(const RequantizeWidths& widths, unsigned digit_bits);

}  // namespace twinfer::protocol
