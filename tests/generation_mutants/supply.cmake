# Guard bits leave only under pads. Zero pads and choice bits are valid OTs, so the products stay exact.
set(pads "guard_chunks.get_piece(record.ots.pads, piece)")
add_test_mutant(unmasked_guard_bits supply ACraftedDigestChangesNo protocol/pair_bundle.cc "tile.pads = ${pads}"
                "std::ranges::fill(${pads}, 0), tile.pads = ${pads}")
add_test_mutant(validated_guard_message supply AcceptsArbitraryReceivedBits supply/two_party_source/guard_bit_job.cc "return {}"
                "return received.empty() || received[0] % 2 == 0 ? Status() : Status(Error{ErrorCode::kProtocolViolation})")

# Their exchange runs once, on checked OTs, which it erases.
add_test_mutant(repeated_guard_round supply NoRoundRunsTwice protocol/pair_bundle.cc
                "std::exchange(next_round_index, round_index + 2) == round_index" "true")
add_test_mutant(unchecked_guard_ots supply NothingReadsThePads protocol/pair_bundle.cc
                "has_checked_pads = false" "has_checked_pads = true")
add_test_mutant(kept_guard_ots supply ErasesItsOts protocol/pair_bundle.cc
                "guard_chunks.consume_piece(record.ots.pads, piece)" "(void)0")

# A bit that flips in memory before that exchange ends must not reach a product.
add_test_mutant(unchecked_guard_chunks supply AFlippedBitInAnyGuardChunk protocol/pair_bundle.cc
                "std::ranges::all_of(state_->guard_chunks.list_checksums(), std::logical_not())" "true")
add_test_mutant(unchecked_guard_states supply AFlippedBitInAGuardState protocol/pair_bundle.cc
                "state_->state_checksum.get_balance() == 0" "true")

# The session's source.
add_test_mutant(polynomials_of_one_nonce supply EitherNonceOfTheHandshake supply/two_party_source/two_party_source.cc
                "context_.nonces[1]" "context_.nonces[0]")
add_test_mutant(unreported_check supply AFailedCheckCountsOnce supply/two_party_source/ot_stream.cc
                "~OtStream() { report_failed_check()" "~OtStream() { (void)0")
add_test_mutant(shared_ot_context supply EitherNonceChangesBoth ot/parameters.cc "get_bytes(sender)," "")

# A gate takes the guard bits only of products that have no other use.
add_test_mutant(uncounted_output protocol OtsRemoveOnlyTheGuardBits protocol/lowering/analysis.cc
                "++consumer_counts[output.tensor]" "(void)output")
add_test_mutant(scaled_guard_bit protocol OtsRemoveOnlyTheGuardBits protocol/lowering/analysis.cc
                "sum->multipliers[index] == 1" "true")
