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

# The check of an extension.
add_test_mutant(no_iteration_check ot CorruptedTrees ot/extension.cc "sizeof(Digest)) != 0" "0) != 0")
set(output_sums "4 * get_first_syndrome_index(trees.depth), 4, Block{})")
add_test_mutant(no_output_sum ot OneFlippedBitOfTheBase ot/extension.cc "batch.value, sink)"
                "batch.value, sink), std::fill_n(trees.syndromes + ${output_sums}, \
std::fill_n(trees.syndrome_choices + ${output_sums}")
add_test_mutant(omitted_syndromes ot PositionsThatPass ot/kernels.cc "count = syndromes.size()"
                "count = syndromes.size() - 3 * kTreesPerGroup")
add_test_mutant(unhashed_groups ot OneFlippedBitOfAnyCorrection ot/extension.cc "group_count * correction_count"
                "correction_count")
add_test_mutant(fixed_coefficients ot OneFlippedBitOfAnyCorrection ot/extension.cc "transcript[0]" "public_key_")
add_test_mutant(unhashed_root_key ot OneFlippedBitOfAnyCorrection ot/extension.cc "uint64_t{segment_index}, root_key)"
                "uint64_t{segment_index})")
add_test_mutant(shared_masks ot EachBitOfTheQuery ot/extension.cc "get_mask_offset(segment_index)" "get_mask_offset(0)")
add_test_mutant(plain_answer ot TheAnswerToAWrongQuery ot/extension.cc
                "base_.context.hash_fields(Label::kCheck, first_iteration_number_, sums_digest.value)"
                "Digest{cot_sums_[0]}")
add_test_mutant(check_after_failure ot ABaseServes ot/extension.cc
                "base_.verified_iteration_count == first_iteration_number_" "true")
add_test_mutant(early_acknowledgement supply AChangedPadMessage supply/two_party_source/pad_job.cc
                "return receiver_.verify_answer(received)" "return receiver_.verify_answer(received), Status()")

add_test_mutant(kept_zero_rows ot RowsWhoseTapsCancel ot/kernels.cc "is_zero_row(offsets + row)" "false")

# Single use.
add_test_mutant(no_fresh_roots ot EqualBaseCots ot/extension.cc
                "generate_group_blocks(root_key, Domain::kRootOffset, kTreesPerGroup)"
                "std::vector<Block>(parameters_.groups_per_segment * kTreesPerGroup)")
add_test_mutant(fixed_root_key ot RootsAreFresh ot/extension.cc "{segment_index, iteration_index}" "{}")
add_test_mutant(repeated_segment ot ABaseServes ot/extension.cc "iteration.start_unit(segment_index)" "(void)0")
add_test_mutant(repeated_tree_cots ot EqualsTheReferenceOver ot/extension.cc
                "get_tree_offset(segment_index)" "get_tree_offset(0)")
add_test_mutant(repeated_iteration_number ot EqualsTheReferenceOver ot/extension.cc
                "{index, iteration_number << 8" "{index, iteration_number % 2 << 8")
add_test_mutant(kept_consumed_base ot WipesTheConsumedBase ot/extension.cc "&iteration == &iterations_.back()" "false")
