# Tests that span modules. Multi-process tests are in Python and run with pytest.
add_executable(write_test_model write_test_model.cc)
target_link_libraries(write_test_model PRIVATE twinfer_model_testing)

add_executable(evaluate_onnx evaluate_onnx.cc)
target_link_libraries(evaluate_onnx PRIVATE twinfer_compiler)

add_executable(model_lifecycle_test model_lifecycle_test.cc model_register_test.cc model_upload_test.cc)
target_link_libraries(model_lifecycle_test PRIVATE twinfer_client_testing twinfer_server GTest::gmock_main)
add_test(NAME model_lifecycle_test COMMAND model_lifecycle_test)

# Runs the test DISABLED_`name` of `executable`, which shows a known issue. Each failure must match `pattern`.
function(twinfer_add_expected_failure executable name pattern)
  add_test(NAME known_issue_${name} COMMAND ${PROJECT_SOURCE_DIR}/tests/expect_failure.py "${pattern}"
           $<TARGET_FILE:${executable}> --gtest_also_run_disabled_tests
           --gtest_filter=*.DISABLED_${name}:*.DISABLED_${name}/*)
endfunction()
twinfer_add_expected_failure(model_lifecycle_test AConfirmedRestrictionSurvivesARestoreOfAllServers
                             "check_access.*south.* Actual: true")
twinfer_add_expected_failure(model_lifecycle_test AModelStaysInServiceAfterARevocation
                             "is_serving.0, first_. Actual: false")
twinfer_add_expected_failure(model_test APublicationRestoresALostShareAfterTheReplacementOfBothCas
                             "Value of: restore_to")
twinfer_add_expected_failure(gateway_test AScanLateInACutGetsAnActiveVersionWithAnotherInput
                             "models_.1..version->id")
twinfer_add_expected_failure(gateway_test HearsTheFirstRefusalOfASerialReceiverThatDiscardsIt
                             "take_late_refusals")
twinfer_add_expected_failure(gateway_test CorrectionSchedulesARecheckOfItsPredecessor "is_report_check_due")
twinfer_add_expected_failure(gateway_test RestoreRetractsNoMessageThatANoteHasHeldSinceTheBackup "list_retractions")
twinfer_add_expected_failure(gateway_test RetractionAwaitsNoUnsentCorrectionOfTheBackup "can_start_retraction")
twinfer_add_expected_failure(gateway_test RetractionFollowsNoMessageWhoseAcknowledgementIsLost "can_start_retraction")
twinfer_add_expected_failure(model_store_test AStartWaitsForNoActiveVersionsPlan
                             "blocking_plan_count Which is: 1")
twinfer_add_expected_failure(model_store_test InactiveVersionWaitsForNoOtherPlan
                             "the upload has not ended")
twinfer_add_expected_failure(model_lifecycle_test HalfOfTheServersConfirmARollback
                             "no majority of the servers answered")
twinfer_add_expected_failure(server_test NoOutputLeavesWithoutItsDurableCount
                             "is_output_sent Actual: true")
twinfer_add_expected_failure(cli_test BoundsItsMemoryWithoutATemporaryDirectory
                             "Expected: .read_resident_mib")
twinfer_add_expected_failure(client_test OneExpansionOfAGuessedSeedTestsNoShare
                             "matching_share_count Which is: 1")
twinfer_add_expected_failure(client_test FindsASinglePairThatIsWrongFromItsFirstCanaryWithoutACommitment
                             "get_verdicts.* Actual: {}")
twinfer_add_expected_failure(client_test ARestoreReadmitsNoPairWithAnIntermittentFault
                             "values: fleet.run_scans")
twinfer_add_expected_failure(transport_test FollowsALosslessPathOfNinetyPercentOfTheRate
                             "queued_byte_seconds")
twinfer_add_expected_failure(transport_test BoundsThePeakDelayOfASlowerPath
                             "peak_queued_bytes")

add_executable(render_image render_image.cc)
target_link_libraries(render_image PRIVATE twinfer_imaging)
add_subdirectory(fuzz)
add_subdirectory(simulation)
add_subdirectory(generation_mutants)
set_property(DIRECTORY simulation PROPERTY LABELS untimed)
set_property(DIRECTORY generation_mutants PROPERTY LABELS untimed)
add_subdirectory(faults)
add_subdirectory(packet_link)

# The twinfer binary with a changed copy of one source, for test_mixed_builds.py.
function(add_mutant_binary name source original replacement)
  set(output ${CMAKE_CURRENT_BINARY_DIR}/${name}.cc)
  twinfer_add_mutated_source(${output} ${source} "${original}" "${replacement}")
  add_executable(twinfer_${name} ${output} ${PROJECT_SOURCE_DIR}/src/cli/main.cc)
  target_link_libraries(twinfer_${name} PRIVATE twinfer_cli)
endfunction()

if(NOT TWINFER_SANITIZERS)
  add_mutant_binary(reversed_digits protocol/gates/comparison.cc "(bit_count + index)" "(bit_count + digit_count - 1 - index)")
  add_mutant_binary(reversed_ot_digits protocol/ot_gates/digit_planner.cc "rise + index" "rise + count - 1 - index")
  # Differs only for tensors with 7 rows, which the known answer's program lacks.
  add_mutant_binary(rare_gate protocol/backends/dealer_backend.cc "create_requantize_gate(widths,"
                    "input.value.shape.height == 7 ? create_adder_requantize_gate(widths) : create_requantize_gate(widths,")
  add_mutant_binary(rare_kernel ring/convolution.cc "accumulate_direct(shape,"
                    "if (shape.output.height != 7) accumulate_direct(shape,")
  add_mutant_binary(constant_seed dealer/order.cc "sizeof(input)" "0")
  add_mutant_binary(next_client_protocol transport/tls_context.cc "{\"twinfer\"," "{\"twinfer-next\",")
  # Each start draws the same seeds, as a restored machine would.
  add_mutant_binary(fixed_random base/random.cc "getrandom(output.data(), output.size(), 0)"
                    "output.size() == 16 ? (std::ranges::generate(output, ::random), 16L) : getrandom(output.data(), output.size(), 0)")
endif()
