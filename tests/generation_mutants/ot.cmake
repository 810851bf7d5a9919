add_test_mutant(reducible_modulus ot FieldProducts ot/kernels.cc "(0x87 >> exponent)" "(0x01 >> exponent)")
add_test_mutant(no_base_ot_index ot ARepeatedRequest ot/base_ot.cc ", ot.index, branch," ", branch,")
add_test_mutant(no_follower_nonce supply EitherNonce ot/parameters.cc
                "get_bytes(follower_nonce)" "get_bytes(leader_nonce)")

# The bootstrap.
add_test_mutant(no_plane_check ot InconsistentPlanes ot/bootstrap.cc "sizeof(PlaneHashes)) != 0" "sizeof(Block)) != 0")
add_test_mutant(early_challenge ot TheChallengeWaits ot/bootstrap.cc "TWINFER_CHECK(read_chunks_.is_complete())" "(void)0")
add_test_mutant(unmasked_response ot TheChallengeIsFresh ot/bootstrap.cc
                ": chunk_hashes)" ": std::span(chunk_hashes).first(chunk_hashes.size() - 1))")
add_test_mutant(unsalted_seed ot OneSeedGivesOtherValues ot/bootstrap.cc
                "context.hash_fields(Label::kSeedStream" "Context().hash_fields(Label::kSeedStream")
add_test_mutant(matrix_from_context ot TheSenderCannotChoose ot/bootstrap.cc "kMatrixKey, matrix_seed" "kMatrixKey")

# The check of an iteration.
add_test_mutant(no_iteration_check ot CorruptedTrees ot/extension.cc "sizeof(Digest)) != 0" "0) != 0")
# A table of zeros gives the sums over the leaves.
set(encode "encode_group(iteration_index, group_index, rows, sink)")
set(sum_leaves "kernels.encode_rows({rows.log_dimension, matrix, BlockArray::create_zeroed(base_cots.size()).data(), \
rows.check_key, cots}, nullptr)")
add_test_mutant(check_of_leaves ot OneFlippedBitOfTheBase ot/extension.cc
                "${encode}" "std::pair{${sum_leaves}, ${encode}}.first")
add_test_mutant(fixed_coefficients ot OneFlippedBitOfAnyCorrection ot/extension.cc "transcript[0]" "public_key_")
add_test_mutant(shared_masks ot EachBitOfTheQuery ot/extension.cc "get_mask_offset(segment_index)" "get_mask_offset(0)")
add_test_mutant(plain_answer ot TheAnswerToAWrongQuery ot/extension.cc
                "base_.context.hash_fields(Label::kCheck, iteration_number, sums_digest.value)"
                "Digest{iterations_[iteration_index].cot_sums[0]}")
add_test_mutant(query_before_check ot ABaseServes ot/extension.cc
                "iterations_[iteration_index - 1].check.is_complete()" "true")
add_test_mutant(early_acknowledgement supply AChangedPadMessage supply/two_party_source/pad_job.cc
                "{kWriteAcknowledgement, 0, verified" "{kWriteAcknowledgement, 0, {}")

# Single use.
add_test_mutant(no_fresh_roots ot EqualBaseCots ot/extension.cc
                "get_kernels().generate_blocks(stream.value, corrections)" "std::ranges::fill(corrections, Block{})")
add_test_mutant(repeated_segment ot ABaseServes ot/extension.cc "iteration.segments.start_unit(segment_index)" "(void)0")
add_test_mutant(repeated_tree_cots ot EqualsTheReferenceOver ot/extension.cc
                "get_tree_offset(segment_index)" "get_tree_offset(0)")
add_test_mutant(repeated_iteration_number ot EqualsTheReferenceOver ot/extension.cc
                "base_.iteration_number += iterations_.size()" "(void)0")
