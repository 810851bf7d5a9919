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
