# Review of the tests, promises and formats after 22ce2135

An independent reviewer (a model) read every changed line of the tests, their harness, the CI scripts, the manual and the gateway's and servers' code from 22ce2135 to 4219305c.
It built and ran nothing, and read neither `tests/harness/record` nor the compiler's code. No limit, seed or workload of an earlier test was eased. Two tests now avoid a condition
under which they had failed: see objections 1 and 2.

## Tests that existed at 22ce2135

| Test | Commit | Change | Verdict |
|---|---|---|---|
| `MessageFollowsTheRepetitionOfAnInterruptedOne...` | 2c3a3c39 | Replaced by `MessageRepeatsThePriorityOfATransmission...` | The old one asserted the wait that starved messages. Stricter: `S` must follow four ends of the repetition |
| `AcknowledgedCopyOfAMergedPatient...`, `IsErasedOnlyWithItsPatient` | 256d4334 | The set-up names the merged patient, and another one must be alerted | Stricter |
| `ActiveVersionThatDoesNotFit...`, `test_scan_whose_commit_outlasts_a_crash...` | 61feac7e, 76dd7292 | Former expected failures | Stricter |
| Two lists of entries in `test_access_log.py` | 76dd7292 | Also expect `received` | As strict |
| `test_correction_without_a_request_after_the_expiry...[ineligible]` | 256d4334 | Replaced by `test_expired_results.py` | Stricter. The other case stays an expected failure |
| `test_record_check.py` | 2c3a3c39 | An omitted priority is no longer excused | Stricter. See objection 3 |
| `test_misread_images.py`, `test_association_has_its_own_process` | a0dc8d31 | Expected failures have their own exceptions, and a refusal must be `failed` | Stricter |
| `test_a_pair_serves_again_after_its_former_file...` | e3136da0 | Passes `--new-serial-number` | The old one relied on the bug that a repetition removes a signature. Same assertions, and one for the warning |
| `test_the_daily_audit_fails_once...`, `test_a_pair_that_loses_both...`, `test_destination_that_is_down...`, `test_heat_map_that_reveals...` | Several | More cases or assertions | Stricter |
| `test_truncated_series_fail...` | 32ed5409, 3e99780c | Passed, and is an expected failure again, since its fix was undone | Equal to the original |
| `evaluate_scans` of `test_random_outputs.py` | 08be2f1a | Has `scored_count` | Unchanged for earlier tests. Two new ones let their last scan be out of range |
| `test_refusal_after_the_commit...`, `test_open_connection_serves_no_request...` | e58bb5ad | Await an empty queue; use `request_association()` | The races were the tests' own. Same assertions |
| `test_move_to_another_study...`, `test_result_is_retracted_after_a_late_refusal...`, `test_restore_retracts_neither...` | 6fb38060 | First await the report | They had assumed it. Same assertions |
| `test_an_upgrade_in_halves...[0.2.0]`, `run_stages.py` | e58bb5ad, a2adef63 | Runs on idle cores. Two more stages build the earlier releases | Same assertions, less load. See objection 1 |
| `harness/postgres.py` | 62d23012 | `CREATE DATABASE` awaits the standby's replay | Only the set-up. No gateway's setting changes |
| `ScriptedPacs`, `mock_pacs.py`, the lifecycle fixture, `transfers.cc`, `fleet_model_test.cc`, `test_spool_replication.py`, the timing script, `test_known_issues.py` | Several | Shared helpers, a matching key, and two unused markers | Unchanged in substance |

## New tests that changed after their first commit

| Test | Commit | Change | Verdict |
|---|---|---|---|
| `test_pixels_that_only_the_pacs_replaces_retract_the_result` | f27dcacd | Deleted with its fix | The earlier expected failure and its row remain |
| `test_a_ledger_has_an_exportable_copy...` | 59b532a7 | Demands the copy's ids in each export, instead of a count of matched records | As strict for the copy. It no longer checks that the audit matches them |
| `test_archive_versions.py`, `test_expired_results.py`, `test_task_limit.py`, two tests of `test_hl7_priority.py` | 06aa2a4f, 0ec82c9d, 6fb38060 | Await each destination | As strict. `acknowledge_alert()` lets another alert precede `copy_orphaned` |
| `test_erasure_waits_for_each_kind...[second_correction]` | f5363a7b | The second correction keeps the first one's pixels | With other pixels and another patient, it was no correction |
| `test_erasure_waits_for_a_refused_correction...` | a2adef63 | Repeats the erasure after a failed recheck | That failure would have passed the expected failure |
| `test_expiry_of_a_correction_changes_no_alert...` | 9f7d24b8 | Awaits a later batch of rechecks before the restart | Its timing was eased. See objection 2 |

Each new test asserts something. Each new expected failure accepts only its own exception or assertion, and each test that the known issues name exists.

## Promises

The shortening (a78cc7b7, 03fe563f, d57e240a) moved most mechanisms to the journal. These statements still held, and are restored: no hospital yields to another's flood; a listed CA should serve only
twinfer; the product has no mutant's switch; a failed erasure lists its matches; and the limit that only a gateway keeps requests across a crash. The ledger's copy now states its lag of 30 s.

These became narrower:

| Promise | Now | Verdict |
|---|---|---|
| No restore undoes an erasure | One tombstone file must remain | That was already a known issue. A restore across a move is a further, listed one |
| A restore needs each image as the PACS has it, or each sender's history | The history, in order. Otherwise a person removes former reports | Listed, with an expected failure |
| A message repeats an acknowledged `S` | Also one that was in flight at a crash | The cost of [its fix](bugs/lost-acknowledgement-omits-stat.md) |
| A copy that never arrived is found | Not if the PACS refuses that query for 30 s | Listed as a limit |
| No checksum of a share leaves a server | The servers compare none | Right, since a version's description has salted ones |

The manual no longer lists the keys of `load`'s summary and history, which their output shows.

## The testers' finds

| Finds | State |
|---|---|
| `correction_is_not_rechecked`, `restore_across_move_revives_erased_patient`, `restore_rebinds_unbound_request`, `previous_release_blocks_ledger_copy` | Open, each with a row, a line in the README and an expected failure |
| `lost_request_keeps_wrong_report`, `failed_open_query_hides_copy` (256d4334), `failed_transfer_confirms_series_listing` (3e99780c), `separate_head_is_refused_as_features` (59ac785a), `erasure_skips_refused_correction` (f8860494, cf9a9242), `coerced_order_number_withholds_correction` (4f8f9897) | The script's case is fixed, and a row has what remains |
| `saved_window_retracts_result`, `busy_decoders_block_retractions` (f27dcacd), `study_moves_whole_ct_study`, `large_unselected_instance_fails_study` (3e99780c) | The fix that caused them is undone, and its bug is listed again |
| `upgrade_retracts_only_result`, `correction_during_restore_keeps_result` (6f69f05b) | They now raise an alert, and a person must correct the RIS. Only the journal says so |
| `restore_alerts_unsent_order`, `former_patients_note_alerts_right_result` (whose alert has a condition since dfa9ed3f) | Open, with a row, but without an expected failure |
| All others | Fixed, by the entries of `bugs/` that were added or changed since 22ce2135 |

## Formats and protocols

No protocol, table or version number has changed. Each new field is optional, in spool format 7, which no release has written.

| Commit | Addition |
|---|---|
| e3b37d6c | `SpoolState.retry_command_count` |
| e5c0e991 | `ExpiredReport.model_digest` |
| 2c3a3c39 | `SpoolState.restore_end_event_count`, and `Delivery.unresolved_tokens`, `is_acknowledged` and `has_ended_unsent`. The report and message of an unbound failure omit the version |
| 256d4334 | `RecheckState.merged_patient_tag`, `ExpiredReport.merged_patient_digest` and `SpooledRequest.may_lack_transmissions`. The documents `expired alert` and `tombstone copy path`, and a second `expired report` by study |
| 61feac7e | The empty file `VERSION.provisional`, which 0.3.0 ignores |
| 76dd7292 | The access log's outcome `received` |

By reading, earlier data still opens, and `docs/reference/formats.md` is true. An absent field errs toward an alert: a merge that was acknowledged before the upgrade is alerted once more.

## Objections

1. The upgrade from 0.2.0 is no longer tested on a loaded machine. The failure was that release's, and the case with this build on both sides still runs under load.
2. A recheck that fails in a drain can store an outdated state, and lose a cause of an alert if the correction expires before the next recheck. The test now avoids that, and no row lists it.
   With the default retention, hundreds of rechecks precede the expiry.
3. `test_a_record_has_no_late_retraction` is not strict, and excuses every retraction that follows a correction's message, although only a lost acknowledgement remains as its cause.
4. The fix of `busy_former_study_blocks_messages` has no test in the repository.
5. Five rows of the known issues have no test, three have only a measurement, and the limits in the final list have none.
6. A rejection note for an expired result deletes only one of its two documents, so a later correction raises a second alert.
7. `test_reimported_study_gets_a_new_report` [keeps a race](bugs/racy-process-tests.md).
8. No tester has tried the fixes from 4f8f9897 on.

## After the review

One later commit changed the heat maps' check and the stored exclusion of a correction. It added cases to two tests, and the later commits added two expected failures. No reviewer or tester has seen them.
