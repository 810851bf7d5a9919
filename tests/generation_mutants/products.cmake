# Each of these leaves every Product exact.

# One guess of a seed must not serve several trees, of one bundle or of several.
set(scalar_triple protocol/triples/scalar_triple.cc)
add_test_mutant(salt_without_tree protocol AGuessedSeedGivesNoMask ${scalar_triple} "salt + first_ot_index" "salt")
add_test_mutant(salt_without_bundle protocol AGuessedSeedGivesNoMask ${scalar_triple} "salt + first_ot_index" "first_ot_index")

# No message repeats, and the pad that a receiver lacks is independent of its own.
add_test_mutant(repeated_tree_message protocol AnotherCopyOfATreeHasOtherMessages protocol/triples/punctured_tree.cc
                "index * sizeof(nodes)" "0")
add_test_mutant(one_pad_per_choice protocol SquareReceiverSeesUniformBits protocol/triples/plain_ots.cc
                "pad_index * pad_bits + first_bit" "first_bit")

# An exchange runs once, on OTs that it erases.
add_test_mutant(repeated_triple_round protocol NoTripleRoundRunsTwice protocol/triples/triple_draft.cc
                "std::exchange(next_round_indexes_[unit_index], round_index + 1) == round_index" "true")
add_test_mutant(kept_triple_ots protocol LastTripleRoundErasesTheOts protocol/triples/triple_draft.cc
                "ot_chunks_.consume_piece(record_.ots.pads, {block, block + 1})" "(void)0")
add_test_mutant(one_square_ot_block protocol NoMaskRepeatsAcrossUnits protocol/triples/square_triple.cc
                "get_ot_block(unit_index)" "get_ot_block(0)")
add_test_mutant(one_scalar_ot_block protocol NoMaskRepeatsAcrossUnits ${scalar_triple}
                "get_ot_block(ot_index / ring::kBlockElementCount)" "get_ot_block(0)")

# Each factor of each scan has its own mask.
set(product_triple protocol/steps/product_triple.cc)
add_test_mutant(one_mask_for_both_factors pipeline FactorsLeaveOnlyUnderFreshMasks ${product_triple} "? 0U : 1U" "? 0U : 0U")
add_test_mutant(one_mask_for_both_wide_factors pipeline FactorsOfMatricesAndOfWideRings ${product_triple}
                "? 0U : 1U" "? 0U : 0U")
add_test_mutant(one_mask_for_all_products pipeline FactorsLeaveOnlyUnderFreshMasks ${product_triple}
                "builder.allocate_gate_index()" "UINT32_MAX")
add_test_mutant(unmasked_factor_padding pipeline FactorsLeaveOnlyUnderFreshMasks protocol/steps/product_step.cc
                "padding_count > 0" "false")

# The same for a matrix triple, which also has secrets of its own.
set(matrix_triples supply/two_party_source/matrix_triples.cc)
add_test_mutant(reused_matrix_secrets supply EachHeadOfEachBundleHasFresh ${matrix_triples} " random_(random.generate_seed())" " random_(Seed{})")
add_test_mutant(one_secret_for_all_products supply AShiftedKeyRevealsNoActivation ${matrix_triples} " random_(random.generate_seed())" " random_(Seed{})")
add_test_mutant(reused_matrix_mask supply EachHeadOfEachBundleHasFresh ${matrix_triples} "prg_(random.generate_seed())" "prg_(Seed{})")
add_test_mutant(one_mask_for_all_heads supply EachHeadOfEachBundleHasFresh ${matrix_triples} "{static_cast<uint32_t>(head_index), 0}" "{}")
add_test_mutant(equal_digest_and_key_secrets supply WritersOfOneExchangeDrawDifferentSeeds
                supply/two_party_source/expanded_random.cc "next_stream_index_++" "0")
set(fill_right_mask "right_mask_prg_.fill_words({static_cast<uint32_t>(head_index), 0}, first_index, words)")
add_test_mutant(narrow_matrix_mask supply BothMasksFillTheWidestRing ${matrix_triples} "${fill_right_mask}"
                "${fill_right_mask}, std::ranges::transform(words, words.begin(), std::bind_front(std::bit_and(), UINT32_MAX))")
