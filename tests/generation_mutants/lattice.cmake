# Mistakes that leave every triple exact.
set(write "std::bind_front(get<kStoreIndex>(kMaskStores), draft_.get()), message)")
set(digests "mask_->get_party<Scheme>().digests.get_batch(0, 0)")
set(hint "${write}, message.empty() || (message[0] ^= (${digests}[0] > 0) + 2 * (${digests}[8] > 0) + 4 * (${digests}[16] > 0))")
add_test_mutant(hint_from_digest supply ACraftedDigestChangesNo supply/two_party_source/triple_jobs.cc "${write}" "${hint}")
add_test_mutant(hint_from_digest_sum supply CraftedShortFractionsChangeNo supply/two_party_source/triple_jobs.cc "${write}"
                "${hint}")
add_test_mutant(write_after_read lattice NoWriteTaskWaits lattice/schedule.cc
                "add_dependencies({key_tasks[key_index / kLaneCount]})"
                "add_dependencies({key_tasks[key_index / kLaneCount] + 1})")
add_test_mutant(shared_blinding_secret lattice EveryDigestAndKey lattice/panel_secrets.cc
                "step.index * panel.blinding_secrets.size()" "0")
add_test_mutant(shared_tile_secret lattice EveryDigestAndKey lattice/bundle_writer.cc
                "sampler_, batch_index," "sampler_, 0,")
add_test_mutant(fixed_lattice_seed lattice EveryDigestAndKey lattice/sampler.cc
                "draw_accepted_bytes(prg_," "draw_accepted_bytes(ring::Prg(Seed{}),")
add_test_mutant(repeated_digest lattice ADigestCannotBeWrittenTwice lattice/panel_secrets.cc
                "panel.blinding_secrets[step.part_index].empty()" "true")
add_test_mutant(no_blinding_secret lattice ADigestHasTheWeights lattice/digest_sum.cc
                "sampler.sample_secrets(sampler_index, secrets)" "std::ranges::fill(secrets, 0)")
add_test_mutant(no_digest_error lattice ADigestHasItsError lattice/digest_sum.cc
                "sampler.sample_digest_errors(sampler_index, words)" "std::ranges::fill(words, 0x5555555555555555)")
add_test_mutant(no_tile_error lattice KeysAndFractionsHave lattice/bundle_writer.cc
                "sampler_.sample_tile_errors(key_index, step.range.begin, fractions)"
                "std::ranges::fill(fractions, 0x5555555555555555)")
add_test_mutant(shared_tile_errors lattice KeysAndFractionsHave lattice/bundle_writer.cc
                "sample_tile_errors(key_index," "sample_tile_errors(0,")
add_test_mutant(no_rejection lattice SecretsAreUniform lattice/sampler.cc "ByteCount = 243" "ByteCount = 256")
add_test_mutant(chosen_polynomials lattice EitherNonceAndTheMask lattice/public_polynomials.cc
                "leader_nonce, follower_nonce, mask_id" "leader_nonce, mask_id")
add_test_mutant(repeated_polynomials lattice EitherNonceAndTheMask lattice/public_polynomials.cc
                "uint64_t{batch_index}" "uint64_t{0}")
add_test_mutant(biased_mask lattice AUniformSampleGives lattice/polynomial_kernels.cc
                "hn::ShiftRightSame(first_word, 64 - ring_shift)"
                "hn::ShiftRightSame(first_word - hn::ShiftRight<6>(first_word), 64 - ring_shift)")
add_test_mutant(uncovered_pixels lattice EveryMaskBitVaries lattice/layout.cc
                "int64_t end = static_cast<int64_t>(input_size)" "int64_t end = 1")

set(short_writer lattice/short_fractions/short_mask_writer.cc)
add_test_mutant(shared_short_secret lattice NoDigestOrKeyRepeats ${short_writer} "sample_secrets(sampler_index," "sample_secrets(0,")
add_test_mutant(no_short_digest_error lattice AShortDigestHasIts ${short_writer} "convert_to_errors(words)"
                "std::ranges::fill(words, 0)")
add_test_mutant(no_short_sample_error lattice AShortSampleIsExact lattice/bundle_writer.cc "convert_to_errors(words)"
                "std::ranges::fill(words, 0)")
add_test_mutant(one_seed_for_both_widths model OneSeedGivesUnrelatedSharesWithAnd model/sharing.cc
                "derive_seed(seed, checksum, \"mask\")" "seed")
add_test_mutant(repeated_high_words model StoredSharesAddUp model/sharing.cc "stream.stream_index + 2" "stream.stream_index")

# Mistakes that give wrong triples.
add_test_mutant(understated_norm model SharingRefusesAnUnderstated model/sharing.cc
                "verify_weight_norms(model.manifest.program, model.parameters)" "Status()")
add_test_mutant(independent_short_uses lattice RepeatedUsesWithEqualWeights lattice/noise.cc "contribution.uses.size()" "1")
add_test_mutant(unchecked_panel supply AFlippedBitInAnyArrayOfAMask lattice/short_fractions/short_triple_reader.cc
                "has_intact_panel(step.index) ? 0 : 1" "has_intact_panel(step.index) ? 0 : 0")
add_test_mutant(unchecked_digests supply AFlippedBitInAnyArrayOfAMask lattice/short_fractions/short_triple_reader.cc
                "get_checksum(step.index, index) ? 0 : 1" "get_checksum(step.index, index) ? 0 : 0")
add_test_mutant(narrow_scale lattice RandomNetworksAreExact lattice/triple_reader.cc
                "static_cast<int>(opening.ring_bits)"
                "layout_.layers[layout_.get_product(panel).use.layer_index].ring_bits")
add_test_mutant(no_sign_extension lattice RandomNetworksAreExact lattice/panel_secrets.cc
                "ring::kWordBits<Word> - layer.ring_bits" "0")
add_test_mutant(noise_of_one_part lattice ConcatenatedPartsShare lattice/noise.cc "noise.variance += 2 * static_cast"
                "noise.variance = 2 * static_cast")
add_test_mutant(independent_repeated_parts lattice ConcatenatedPartsShare lattice/noise.cc
                "contribution.uses.size()" "1")
add_test_mutant(noise_of_one_layer lattice SummedLayersShare lattice/noise.cc
                "layout.get_sum_index(product.use.layer_index)" "product.use.layer_index")
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  add_test_mutant(unfused_product lattice EveryTargetGivesTheSame lattice/polynomial_kernels.cc
                  "multiply_add(left, right, hn::Neg(high))" "hn::MulAdd(left, right, hn::Neg(high))")
endif()
