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
