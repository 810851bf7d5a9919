# Which test covers each fault of 0.1.0

A model that wrote none of the fixes matched each finding of the review of 422826b with a test, and then tried other
instances on local clusters. Names are Python tests without `test_`, files in `tests/`, or C++ suites. The journal entry of
each mechanism says which tests were run on 422826b.

| Fault | Tests |
|---|---|
| 1, one sharing for every cluster | `two_clusters_get_independent_sharings_of_one_file` |
| 2, an operator that is a hospital | `config_check_refuses_an_operator_that_is_a_hospital_…` |
| 3, out-of-range pixels | `InputBoundTest` |
| 4, mixed builds | `test_mixed_builds.py`, `KnownAnswerTest` |
| 5, a flipped bit in F | `faults/test_canaries.py`, `CanaryMonitorTest`, `simulation/wrong_result_test.cc` |
| 6, 16 and 23, resends | `test_gateway_resends.py`, `each_correction_has_a_new_uid_and_names_its_predecessor` |
| 7, another vendor's model | `another_vendor_cannot_replace_or_retire_a_model`, `a_gateway_serves_only_its_pinned_version` |
| 8, an unsigned sequence | `ModelResolverTest.IgnoresAnActivationWithoutAValidSignatureOfTheOwner` |
| 9, guessed defaults | `range_and_activation_are_never_guessed`, `value_that_is_no_score_gets_no_activation`, `test_expected_scores.py` |
| 10, preprocessing; 22, merged ranges | `test_contract.py` |
| 11, silent clamping | `test_accuracy.py` |
| 12, windows | `test_onnx_windows.py` |
| 13 and 14, eligibility | `test_eligibility.py`, `ineligible_scan_shows_its_cause_and_is_counted` |
| 15, misread files and exports | `test_unusual_images.py`, `test_onnx_exports.py`, `test_onnx_outputs.py` |
| 17, a routine update | `accepted_scans_outlive_a_retirement_…`, `a_shared_spool_keeps_a_retired_share_…` |
| 18, a renewal that renews nothing | `a_renewal_after_a_revocation_reports_the_outage_and_can_end_it` |
| 19, checks that pass | `the_audit_finds_…`, `the_audit_fails_if_an_export_lacks_…`, `config_check_refuses_cleartext_dicom_…`, `a_serial_number_under_the_wrong_organisation_…`, `…_open_pages_name_no_hospital`, `model_without_labels_…`. The memory snapshot is a correction of `docs/security.md` |
| 20, specifications | `test_dicom_conformance.py`, `model_readiness_names_the_model`, `products_after_an_unsupported_node_are_listed`, and `test_packages.py` for `OOMPolicy`. Slow start after idle belongs to the link's congestion control |
| 21, a rollback without effect | `a_rollback_takes_effect_…`, `a_record_with_a_huge_sequence_blocks_no_name` |
| 24, a stale pair | `a_stale_pair_neither_fails_…`, on each kind of spool |
| 25, a lost gateway machine | `test_shared_spool.py`, `a_lost_gateway_and_a_promotion_keep_the_promises` |
| 26, the spool's disk and clock | `SpoolTest.FlippedBitAffectsOnly…`, `DamagedStateIsRebuilt`, `SqliteSpoolTest.ClockSteps…` |
| 27, reports | `test_report_delivery.py` |
| 28, isolation | `test_gateway_priorities.py`, `model_that_cannot_run_stops_no_other`, `DispatcherTest` |
| 29, models that cannot be served | `an_input_whose_share_no_server_accepts_…`, `a_small_model_with_a_huge_plan_…`, `ModelAdmissionTest` |
| 30, slow recovery | `test_recovery.py`, `DealerTest.IdleLinkFailsDuringAPartition…`, `a_server_that_cannot_write_deletes_a_retired_share`, `expired_certificate_fails_…` |
| 31, restored spools and others | `SqliteSpoolTest.Restored*`, `bad_address_names_the_cause`, `test_reference.py`, `full_disk_keeps_the_gateway_unready`, `database_holds_no_identifier_or_unkeyed_digest` |

## What other instances found

| Fault | Finding | Now |
|---|---|---|
| 13, 14 | A lateral image with the description `ChestLat` got a score, and `PORTABLECHEST` and `CHESTPA` were skipped | A word that consists wholly of known words is split |
| 15 | An antialiased label on 2% of a 12-bit PNG or TIFF image made it nearly black, and it got a score | Refused as ambiguous, also in DICOM without a window. 310 real scans as 16-bit PNG and as such DICOM files are read as before |
| 15 | TorchXRayVision's operating points were refused | [Imported](output-arithmetic.md#assignment-through-a-mask) |
| 15 | A uint16 input with the range 0,4095 was refused, since 255 does not divide the range | Any whole range of at least 255 |
| 12 | Pools that 0.1.0 compiled correctly were refused | [Accepted](onnx-exports.md#windows-fault-12) |
| 5 | A dropped pair left the status page without a trace | The page lists the verdicts |
| 21 | A publication that every server refused was said to be in force | Not claimed |
| 23 | A resend that corrected the patient and the view (to a lateral one) was skipped, and the undelivered report still reached the wrong patient | Belongs to the [rule for resends](resends-and-dispatch.md) |

An oversized input in a file of 0.1.0 is refused at publication.
Nothing else was wrong in about 65 sets of DICOM attributes, 70 pixel formats and orientations, 40 graphs, 14 corrected
attributes, 3 pipelines for `--expected-scores`, and 12 restarts of a gateway with five random bits of its spool flipped. Those
restarts gave errors for the damaged requests, and no changed result. Lifecycle records and canary verdicts needed no change to work on a shared spool.

## What remains

- Eligibility reads free text by [word lists](bugs/view-words.md). A lateral view that is named only by another word gets a score,
  as does a knee with Body Part Examined `CHEST`.
- A model that 0.1.0 compiled keeps its clamping (fault 11) until it is compiled again.
- Faults 3, 4, 8, 11, 18 and 25, the clock of 26, and the partition and ledger of 30 were matched with their tests, and not tried again.
