add_library(twinfer_simulation STATIC cluster.cc contention.cc faults.cc generation_checker.cc hospital.cc malformed_client.cc memory_account.cc process.cc
            scenario.cc simulation.cc transfers.cc vendor.cc wire_checker.cc)
target_include_directories(twinfer_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(twinfer_simulation PUBLIC twinfer_client twinfer_server_testing twinfer_model_testing
                      absl::flat_hash_set)
# See memory_account.cc.
target_link_options(twinfer_simulation PUBLIC LINKER:--wrap=_ZN7twinfer8internal15allocate_secretEm
                    LINKER:--wrap=_ZN7twinfer8internal13wipe_and_freeEPvm)

add_library(simulate_objects OBJECT main.cc)
target_link_libraries(simulate_objects PUBLIC twinfer_simulation)
add_executable(simulate)
target_link_libraries(simulate PRIVATE simulate_objects)

add_library(simulation_test_objects OBJECT contention_test.cc crash_test.cc generation_test.cc known_issues_test.cc
            resumption_test.cc simulation_test.cc usage_test.cc wrong_result_test.cc)
target_link_libraries(simulation_test_objects PUBLIC twinfer_simulation GTest::gmock_main)
add_executable(simulation_test)
target_link_libraries(simulation_test PRIVATE simulation_test_objects)

add_executable(memory_bound_test memory_bound_test.cc)
target_link_libraries(memory_bound_test PRIVATE twinfer_simulation twinfer_pipeline_testing GTest::gmock_main)
add_test(NAME memory_bound_test COMMAND memory_bound_test)

add_executable(simulated_load_test simulated_load_test.cc)
target_link_libraries(simulated_load_test PRIVATE twinfer_simulation GTest::gmock_main)

add_executable(simulated_routing_test simulated_routing_test.cc)
target_link_libraries(simulated_routing_test PRIVATE twinfer_simulation GTest::gmock_main)

add_executable(simulated_transfer_test simulated_transfer_test.cc)
target_link_libraries(simulated_transfer_test PRIVATE twinfer_simulation GTest::gmock_main)

add_executable(simulated_placement_test simulated_placement_test.cc)
target_link_libraries(simulated_placement_test PRIVATE twinfer_simulation GTest::gmock_main)

add_library(simulated_lifecycle_test_objects OBJECT simulated_lifecycle_test.cc)
target_link_libraries(simulated_lifecycle_test_objects PUBLIC twinfer_simulation GTest::gmock_main)
add_executable(simulated_lifecycle_test)
target_link_libraries(simulated_lifecycle_test PRIVATE simulated_lifecycle_test_objects)

add_library(simulated_register_test_objects OBJECT register_history.cc simulated_register_test.cc)
target_link_libraries(simulated_register_test_objects PUBLIC twinfer_simulation GTest::gmock_main)
add_executable(simulated_register_test)
target_link_libraries(simulated_register_test PRIVATE simulated_register_test_objects)

add_executable(fleet_model_test fleet_model_test.cc)
target_link_libraries(fleet_model_test PRIVATE twinfer_admission_testing GTest::gmock_main)

if(TWINFER_SANITIZERS)
  twinfer_add_sharded_test(simulation_test 4 simulation_test
                           --gtest_filter=-*CrashTest.*:*ShortPause*:*WhileAVersionIsReplaced*)
  add_test(NAME simulation_seeds COMMAND simulate --seed-count 500 --threads 4)
  set_tests_properties(simulation_seeds PROPERTIES COST 3 PROCESSORS 4)
  return()
endif()
twinfer_add_sharded_test(simulation_test 4 simulation_test --gtest_filter=-*CrashTest.*)
add_test(NAME simulation_batch_crashes COMMAND simulation_test --gtest_filter=CrashTest.CrashAtEveryStep*)
twinfer_add_sharded_test(simulation_generation_crashes 2 simulation_test --gtest_filter=*CrashTest.CrashInEvery*)
foreach(seed 0 1 2)
  twinfer_add_sharded_test(simulated_load_test_${seed} 4 simulated_load_test --gtest_filter=*Seed${seed})
endforeach()
add_test(NAME simulated_backlog_near_capacity COMMAND simulated_load_test --gtest_random_seed=3
         --gtest_filter=*InsteadOfExpiring/Mask4096Seed0)
add_test(NAME simulated_lifecycle_test COMMAND simulated_lifecycle_test)
twinfer_add_sharded_test(simulated_register_test 2 simulated_register_test)
twinfer_add_expected_failure(simulated_lifecycle_test APairThatIsCutOffFromAllOtherPairsFollowsAConfirmedChange
                             "an excluded hospital is served")
twinfer_add_expected_failure(simulation_test ABitThatFlipsDuringATaskGivesNoWrongResult
                             "violated 'exact' .* the logits differ")
twinfer_add_expected_failure(simulation_test FailedCheckSurvivesACrashWithAFailingDisk
                             "list_files.* Which is: 0")
twinfer_add_expected_failure(simulation_test PairWithSlowGenerationRecoversWithinTenSeconds
                             "violated 'recovery' .* a pair has finished no new scan")
twinfer_add_expected_failure(simulation_test StalledCutJustBelowTheSessionTimeoutFailsNoAttempt
                             "accepted_attempt_count Which is: 2")
twinfer_add_expected_failure(simulation_test AnUnreportedSnapshotReusesNoBundle
                             "restored_use.bundle_id. != .original_use.bundle_id")
twinfer_add_expected_failure(simulation_test ADownloadDelaysNoOtherScanOfItsClient
                             "Expected: .to_seconds..small_scan.response_time")
twinfer_add_expected_failure(simulation_test AStarvedFleetGetsNoFurtherAttempts
                             "max_attempt_count Which is")
twinfer_add_expected_failure(simulation_test ADealerStaysWithinItsMemoryLimit
                             "peak_bytes. <= .limit_bytes")
twinfer_add_expected_failure(simulation_test ItsLiveFloodMakesNoScanOfABusyFastModelLate
                             "count_results.0, 3s. Which is")
twinfer_add_expected_failure(simulated_placement_test ABurstOfOneModelIsTimelyOnFullPairs
                             "Expected: .measure_burst_s.kPairCount")
twinfer_add_expected_failure(fleet_model_test NoRequestExpiresAfterACutNearTheCapacity
                             "count_refusals_after_cut_near_capacity.. Which is")
twinfer_add_expected_failure(fleet_model_test ABacklogDoesNotLowerTheRateOfAnOverload "expected_results_per_s")
# Runs the test `name` of `executable` with a seed on which it fails. See journal/seed-independence.md.
function(twinfer_add_failing_seed executable name seed pattern)
  string(REGEX REPLACE "/.*" "_seed_${seed}" suffix "${name}/")
  add_test(NAME known_issue_${suffix} COMMAND ${PROJECT_SOURCE_DIR}/tests/expect_failure.py "${pattern}"
           $<TARGET_FILE:${executable}> --gtest_filter=*.${name} --gtest_random_seed=${seed})
endfunction()
twinfer_add_failing_seed(simulated_load_test BacklogAboveTheSpareCapacityWaitsBehindNewRequests/Mask4096Seed0 8
                         "summarize_requests.30s, 60s..succeeded_s, 0.9")
twinfer_add_failing_seed(simulated_load_test ThreeTimesCapacityKeepsResultsTimelyAndMemoryFlat/Mask1Seed0 10
                         "others.succeeded_s, 0.99|summary.timely_scans_per_s")
twinfer_add_failing_seed(fleet_model_test FloodOfSlowLinksLeavesTheOtherHospitalsTimely 1 "get_quantile.0.99")
twinfer_add_failing_seed(fleet_model_test NewScansOfFewPairsAreTimelyBesideTheBacklogOfAMinutesCut 2
                         "get_quantile.(0.99|1)")
twinfer_add_failing_seed(fleet_model_test NoRequestExpiresWhileTwoOfThreePairsAreDownForOneAndAHalfDeadlines 12
                         "refused_count Which is")
add_test(NAME simulated_pause_seed_11 COMMAND simulated_routing_test --gtest_random_seed=11
         --gtest_filter=*.PausedPairIsNotMistakenForASlowOne/Mask1Seed0)
add_test(NAME simulated_takeover_seed_6 COMMAND simulated_placement_test --gtest_random_seed=6
         --gtest_filter=*.OtherPairsTakeOverAtOnceOnDemandAndLaterWithoutAny)
add_test(NAME simulation_one_running_scan_seed_1 COMMAND simulation_test --gtest_random_seed=1
         --gtest_filter=*.ModelIsServedBesideAFloodWithOneRunningScan)
twinfer_add_sharded_test(fleet_model_test 4 fleet_model_test)
twinfer_add_sharded_test(simulated_placement_test 2 simulated_placement_test)
twinfer_add_sharded_test(simulated_transfer_test 2 simulated_transfer_test)
twinfer_add_sharded_test(simulated_routing_test 4 simulated_routing_test)
add_test(NAME simulation_seeds COMMAND simulate --seed-count 2000 --max-oversized 18)
# CTest starts these long tests first.
set_tests_properties(simulation_batch_crashes simulated_lifecycle_test PROPERTIES COST 2)

# Mutation tests. Each links a copy of one product source with a protection removed or a bug planted, and expects
# `test_name` (a test of simulation_test.cc, "seeds", "lifecycle" or "register") to report a violation of `promise`. The
# product's sources have no switch for this. CTest builds the mutants.
add_custom_target(mutants)
add_test(NAME build_mutants COMMAND ${CMAKE_COMMAND} --build ${PROJECT_BINARY_DIR} --target mutants)
set_tests_properties(build_mutants PROPERTIES FIXTURES_SETUP mutants)
function(add_mutant name test_name promise source original replacement)
  set(output ${CMAKE_CURRENT_BINARY_DIR}/${name}.cc)
  twinfer_add_mutated_source(${output} ${source} "${original}" "${replacement}")
  add_executable(mutant_${name} EXCLUDE_FROM_ALL ${output})
  set_target_properties(mutant_${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_compile_options(mutant_${name} PRIVATE -w)
  add_dependencies(mutants mutant_${name})
  if(test_name STREQUAL "seeds")
    target_link_libraries(mutant_${name} PRIVATE simulate_objects)
    add_test(NAME mutant_${name} COMMAND mutant_${name} --seed-count 300 --threads 1 --max-violations 3)
  elseif(test_name STREQUAL "lifecycle")
    target_link_libraries(mutant_${name} PRIVATE simulated_lifecycle_test_objects)
    add_test(NAME mutant_${name} COMMAND mutant_${name} --gtest_filter=*.StaleServers*)
  elseif(test_name STREQUAL "register")
    target_link_libraries(mutant_${name} PRIVATE simulated_register_test_objects)
    add_test(NAME mutant_${name} COMMAND mutant_${name} --gtest_filter=*.RandomCommands*)
  else()
    target_link_libraries(mutant_${name} PRIVATE simulation_test_objects)
    add_test(NAME mutant_${name} COMMAND mutant_${name} --gtest_filter=*.${test_name}*)
  endif()
  set_tests_properties(mutant_${name} PROPERTIES FIXTURES_REQUIRED mutants
                       PASS_REGULAR_EXPRESSION "violated '(${promise})'")
endfunction()

# The pool empties.
add_mutant(no_deadline_refusal DeadlineRefuses "fail closed" client/client.cc
           "loop_.get_time() >= pending.deadline ||" "")
add_mutant(no_refusal SupplyOutage "fail closed" server/session/leader.cc
           "matcher_.refuse_attempt(attempt_id, error," "if (false) matcher_.refuse_attempt(attempt_id, error,")
add_mutant(incomplete_bundle BundleThatReaches "fail closed|recovery|isolation" server/session/version_pool.cc
           ".half = std::nullopt}" ".half = std::nullopt, .has_partner_half = true}")
add_mutant(no_bundle_timeout DealerWithStalled "recovery" server/session/version_pool.cc
           "> slot->timeout" "> Duration::max()")

# A partner pauses.
add_mutant(no_silence_check ShortPause "fail closed" server/session/session.cc
           "if (is_partner_silent())" "if (false)")
add_mutant(no_session_timeout LongPause "answered" server/session/peer_link.cc
           "server_.config.session_timeout" "100 * server_.config.session_timeout")
add_mutant(no_memory_reservation MemoryLimitHolds "bounded memory" server/session/leader.cc
           "{session_.server.get_session_memory_bytes(), follower_memory_bytes}" "{SIZE_MAX / 2, SIZE_MAX / 2}")
add_mutant(tiles_in_arrival_order ShortPause "exact|isolation" pipeline/flow.cc
           "tiles->second[header.tile_index]"
           "!std::holds_alternative<ScanId>(header.flow) ? tiles->second.at(header.tile_index) : \
std::find(is_message_received_.begin() + tiles->second[0], is_message_received_.end(), false) \
- is_message_received_.begin()")

# A session is resumed.
set(retransmission "connection.send_serialized(entry.header, entry.payload)")
add_mutant(recomputed_retransmission LongCutReusesNothing "single use" transport/retransmission_buffer.cc "${retransmission}"
           "connection.send_serialized(entry.header, Buffer::create_zeroed(entry.payload.get_bytes().size()))")
add_mutant(double_retransmission LongCutReusesNothing "single use" transport/retransmission_buffer.cc "${retransmission}"
           "${retransmission}, ${retransmission}")
add_mutant(no_retransmission ShortCutFailsNoAttempt "isolation|recovery|answered" transport/retransmission_buffer.cc
           "${retransmission}" "")
add_mutant(no_early_dial ShortCutFailsNoAttempt "isolation" server/session/peer_link.cc "kDialsPerSessionTimeout = 4"
           "kDialsPerSessionTimeout = 1")

# A server crashes.
add_mutant(no_wait_for_sync CrashAtEveryStep "recorded first" server/session/record_log.cc
           "lifetime_.bind_callback(std::move(on_done))"
           "(server_.loop.post(lifetime_.bind_callback(std::bind_front(std::move(on_done), Status()))), [](Status) {})")
add_mutant(no_catch_up CrashAtEveryStep "caught up" server/session/ledger_catch_up.cc
           "partner_count < record_count" "false")
add_mutant(mask_seed_survives CrashAtEveryStep "single use" server/session/session_model.cc
           "session.server.random.generate_seed()" "Seed{{session.server.is_leader()}}")

add_mutant(unchecked_output AFlippedBitInAWaitingOutputShare "exact" server/session/batch_runner.cc
           "ring::compute_total_checksum(outputs) == checksum" "true")

# A pair generates its bundles.
set(constant_random "[]() -> RandomSource& { struct Constant : RandomSource { void fill_bytes(MutableBytes bytes) override \
{ for (size_t i = 0$<SEMICOLON> i < bytes.size()$<SEMICOLON> ++i) bytes[i] = i$<SEMICOLON> } }$<SEMICOLON> \
static Constant random$<SEMICOLON> return random$<SEMICOLON> }()")
add_mutant(reused_bootstrap_secret CrashInEvery "single use" supply/two_party_source/ot_bootstrap_job.cc
           "random.fill_bytes" "${constant_random}.fill_bytes")
add_mutant(reused_tree_roots CrashInEvery "single use" supply/two_party_source/pad_job.cc "random.generate_seed()" "Seed{}")
add_mutant(reused_tile_secret CrashInEvery "single use" supply/two_party_source/triple_jobs.cc
           "kRole1, random)" "kRole1, ${constant_random})")
add_mutant(early_mask_closing OneExchangeOfDigests "recovery|isolation" server/session/weight_mask_registry.cc
           " && !holds_digests" "")
add_mutant(early_share_check AFlippedHighBitOfAShare "exact" server/session/session_model.cc "--check->reader_count == 0"
           "--check->reader_count == 1")
add_mutant(unchecked_draft AFlippedBitInAnUnfinishedBundle "exact" protocol/pair_bundle.cc "return is_intact ?"
           "return true ?")
add_mutant(unchecked_ots seeds "single use" supply/two_party_source/two_party_source.cc
           "order.pads == Progress::kComplete" "order.pads != Progress::kWaiting")
# This second protection would abort the mutant before the checker sees the violation.
twinfer_add_mutated_source(unchecked_pads.cc protocol/pair_bundle.cc "has_checked_pads = false" "has_checked_pads = true")
target_sources(mutant_unchecked_ots PRIVATE unchecked_pads.cc)
add_mutant(uncounted_check DeviationEnds "private" supply/two_party_source/ot_stream.cc
           "std::ranges::any_of(jobs_, &OtJob::has_failed_check)" "false")
add_mutant(forgotten_checks DeviationEnds "private" server/server.cc "failed_checks.size()" "0")

# Planted bugs, which the random scenarios must find.
add_mutant(reused_bundle seeds "single use" dealer/order.cc "sizeof(input)" "0")
add_mutant(reused_share seeds "single use" client/attempt.cc "random.generate_seed()" "Seed{{7}}")
add_mutant(plaintext_share seeds "private" client/attempt.cc "std::minus()" "[](uint32_t value, uint32_t) { return value$<SEMICOLON> }")
add_mutant(swapped_result seeds "exact" server/session/batch_runner.cc "outputs[index]" "outputs[outputs.size() - 1 - index]")
add_mutant(dropped_request seeds "answered" server/attempt.cc
           "if (acceptance_time_)" "if (acceptance_time_ && (is_answered_ = true))")
add_mutant(last_activation_wins lifecycle "one version" model/record_set.cc
           "get_precedence(record) > get_precedence(entry->second)"
           "get_precedence(record) > get_precedence(entry->second) || (record.kind == RecordKind::kActivation && \
!record.signer.is_revoked && record.sequence != entry->second.sequence)")
add_mutant(half_suffices register "ordered changes" client/quorum_call.cc "2 * count > server_count" "2 * count >= server_count")
add_mutant(unadopted_value register "ordered changes" client/register_proposer.cc
           "vote.accepted_number() > latest_vote->accepted_number()" "false")
add_mutant(overtaking_retry register "ordered changes" client/register_proposer.cc "if (precedes_baseline)"
           "if (precedes_baseline || change_.has_sent_value)")
add_mutant(late_baseline register "ordered changes" client/register_proposer.cc "if (precedes_baseline)"
           "if (precedes_baseline || !change_.has_sent_value)")
add_mutant(mutual_catch_up register "ordered changes" model_store/replicator.cc "if (source_has_caught_up ||"
           "if (source_has_caught_up || !source_names.empty() ||")
add_mutant(unsynced_promise register "ordered changes" model_store/register_store.cc
           "*state.mutable_promised_ballot() = ballot"
           "if (vote.kind() == wire::Vote::KIND_GRANTED) { *state.mutable_promised_ballot() = ballot$<SEMICOLON> \
states_[claim.model_name] = state$<SEMICOLON> } on_done(vote)$<SEMICOLON> return {}")
# Uses the other version's weights under this version's plan, since the plans' widths may differ.
add_mutant(mixed_version ActivationUnderLoad "exact" model_store/share_store.cc
           "[stored, version_id, party = party_]"
           "[stored, version_id = std::next(catalog_.get_versions().begin(), catalog_.get_versions().size() > 1 && \
catalog_.get_versions().begin()->second == stored)->first, party = party_]")
