add_test_mutant(fixed_range_key server OneClampedScanGivesAnotherDifference server/session/output_mask.cc
                "), key.bytes, bundle_id.bytes}" "), key.bytes}")
add_test_mutant(public_range_key server TheRangeKeyDependsOnTheSessionKey server/session/output_mask.cc
                "), key.bytes, bundle_id.bytes}" "), bundle_id.bytes}")
add_test_mutant(unmasked_range_sum server TheSumsOfAScanInRangeAreEqualAndFresh server/session/output_mask.cc
                "share[index] ^= masks[index]" "share[index] ^= 0")
add_test_mutant(unchecked_range_sum protocol DetectsEachFlippedBitOfTheRunningSum protocol/range_sum.cc
                "has_mismatch_ = sum != ~complement_" "has_mismatch_ = false")
add_test_mutant(reused_range_bit_pad protocol EachReceivedBitHasItsOwnMask protocol/ot_gates/ot_gate_builder.cc
                "extract_plane(pad, bit_count)" "extract_plane(pad, 0)")

# Each of these hides an activation that is out of range. Equal keys let the bits of two gates cancel.
add_test_mutant(one_range_key_for_all_gates protocol EachElementOfEachGateHasAnotherKey protocol/range_sum.cc
                "{gate_index}" "{0}")
add_test_mutant(no_chained_range_bit protocol ChainedGatesAreExactForEveryPair protocol/ot_gates/descriptions.cc
                "is_non_negative ^ selection->share_bit_products()" "builder.get_constant_bit(false)")
add_test_mutant(pool_hides_range_bit protocol OneElementAtALimitDecidesTheBit protocol/lowering/analysis.cc
                "keeps_range_bit(program.nodes[input], node)" "true")
add_test_mutant(released_out_of_range_logits client AnOutOfRangeCanary client/attempt.cc
                "is_out_of_range ? 0 : logits.size()" "logits.size()")
