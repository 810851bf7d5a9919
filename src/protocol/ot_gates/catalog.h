// The dealer-free gates, with the levels and digits that cost least under `weights`. gates/gate.h has their
// counterparts on a dealer's tables. Rings have up to kMaxOtGateRingBits bits.
#pragma once

#include <memory>

#include "protocol/gates/gate.h"
#include "protocol/ot_gates/ot_gate.h"

namespace twinfer::protocol {

// As create_requantize_gate().
std::shared_ptr<const OtGate> create_ot_requantize_gate(const RequantizeWidths& widths,
                                                        GuardBit guard_bit = GuardBit::kAbsent,
                                                        const CostWeights& weights = {});

// As create_truncate_gate().
std::shared_ptr<const OtGate> create_ot_truncate_gate(const TruncateWidths& widths,
                                                      GuardBit guard_bit = GuardBit::kAbsent,
                                                      const CostWeights& weights = {});

// As create_reduce_gate().
std::shared_ptr<const OtGate> create_ot_reduce_gate(unsigned input_bits, unsigned output_bits,
                                                    const CostWeights& weights = {});

// max(x, 0) modulo 2^ring_bits for |x| < 2^(ring_bits - 1), with ring_bits >= 2.
std::shared_ptr<const OtGate> create_ot_rectify_gate(unsigned ring_bits, const CostWeights& weights = {});

// max(x_0, 0) + x_1 modulo 2^output_bits, for two inputs modulo 2^input_bits with |x_0| < 2^(input_bits - 1) and a
// result in [0, 2^(input_bits - 1)]. Takes the flights of the rectify gate.
std::shared_ptr<const OtGate> create_ot_widening_rectify_gate(unsigned input_bits, unsigned output_bits,
                                                              const CostWeights& weights = {});

// max(x_0, 0) if x_1 is 0, and min(x_0, 0) + 2^(input_bits - 1) if it is 1, modulo 2^output_bits. Requires
// |x_0| < 2^(input_bits - 1). Has the messages of the rectify gates.
std::shared_ptr<const OtGate> create_ot_threshold_gate(unsigned input_bits, unsigned output_bits,
                                                       const CostWeights& weights = {});

// XOR shares of [x >= 0] for x modulo 2^ring_bits, with 2 <= ring_bits <= 32. Each is the word 0 or 1.
std::shared_ptr<const OtGate> create_ot_sign_gate(unsigned ring_bits, const CostWeights& weights = {});

// A party can add two of its shares of a condition without a carry into the next one.
inline constexpr unsigned kConditionStride = 2;

// x_0 modulo 2^ring_bits if all XOR-shared conditions are 1, and otherwise 0. A side's share of condition i is bit
// kConditionStride * i of its x_1. Two levels.
std::shared_ptr<const OtGate> create_ot_conjunction_gate(unsigned ring_bits, size_t condition_count);

// As create_extend_gate(). One level.
std::shared_ptr<const OtGate> create_ot_extend_gate(unsigned input_bits, unsigned output_bits);

// The product of bit 0 of the two sides' input words, modulo 2^output_bits. One level. Removes a guard bit.
std::shared_ptr<const OtGate> create_ot_bit_product_gate(unsigned output_bits);

}  // namespace twinfer::protocol
