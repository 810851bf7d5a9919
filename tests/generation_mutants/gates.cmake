# Mistakes in the OT gates and in a dealer's OTs that leave every result exact, or nearly every one.
add_test_mutant(dealt_ots_of_one_gate protocol TwoGatesShareNoOt protocol/ot_gates/dealt_pads.cc
                "{dealt.gate_index, 0}" "{0, 0}")
add_test_mutant(dealt_ots_of_one_block protocol ThePartnersSecretsAreIndependent protocol/ot_gates/dealt_pads.cc
                "blocks.begin * bytes_per_block, pads" "0, pads")
add_test_mutant(reused_upper_pad protocol EachReceivedBitHasItsOwnMask protocol/ot_gates/ot_gate.cc
                "pads = pads.subspan(ring::kBlockElementCount)" "(void)0")
add_test_mutant(unmasked_block_difference protocol EachReceivedBitOfASiluHasItsOwnMask protocol/ot_gates/ot_gate_builder.cc
                "(factor ^ correction.bit_pads[0] ^ correction.bit_pads[1]).operand" "factor.operand")
add_test_mutant(dealt_ots_of_all_gates pipeline AllThatAServerSendsIsUniformAndNeverRepeats protocol/steps/gate_step.cc
                "DealtPads{*gate, step->gate_index," "DealtPads{*gate, 1000,")
add_test_mutant(unchecked_lower_spline_limit protocol IsExactForEveryPairOfSharesAtSmallWidths
                protocol/ot_gates/spline_gate.cc "get_constant_bit(spline_.checks_lower)" "get_constant_bit(false)")
add_test_mutant(unchecked_upper_spline_limit protocol EachFormOfASiluIsExact protocol/ot_gates/spline_gate.cc
                "get_constant_bit(spline_.checks_upper)" "get_constant_bit(false)")

# A gate sends only through the builder, so the view check of each gate must find a missing mask there.
set(builder protocol/ot_gates/ot_gate_builder.cc)
add_test_mutant(unmasked_carry_correction protocol EachReceivedBitOfANetworkHasItsOwnMask ${builder}
                "(factor ^ pad_0 ^ pad_1).operand" "factor.operand")
add_test_mutant(zero_threshold_pad protocol EachReceivedBitOfAThresholdGateHasItsOwnMask ${builder}
                "= halves[pad_index]" "= get_constant_word(0).operand")
add_test_mutant(unmasked_chain_choice protocol EachReceivedBitOfALongGateHasItsOwnMask ${builder}
                "(bit ^ ot.choice).operand" "bit.operand")

# The builder refuses a description that would leak.
add_test_mutant(unchecked_mask_cycle protocol RefusesACycleThroughAPad ${builder} "!is_acyclic(dependencies)" "false")
add_test_mutant(unchecked_pad_size protocol RefusesMorePadBits ${builder} "cost_.max_pad_bits > kMaxPadBits" "false")
add_test_mutant(second_choice_opening protocol AbortsOnASecondOpening ${builder}
                "TWINFER_CHECK(!ot.opening_message_index)" "(void)0")

# A Threshold's public width hides its flip bits, and publishing refuses parameters outside the gate's domain.
set(threshold model/operations/threshold.cc)
add_test_mutant(width_from_flip_bit protocol WidthDoesNotDependOnTheFlipBits ${threshold}
                "= *count_threshold_value_bits(context)"
                "= *count_threshold_value_bits(context) + get_threshold_parameter(context, Threshold::kFlipBits, 0)")
add_test_mutant(unchecked_threshold protocol ProofRefusesAThreshold ${threshold} "bits <= threshold.value_bits" "true")
