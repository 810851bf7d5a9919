# Review of the changed tests after the gateway's rewrite

A model that wrote none of the code wrote this review.

## Problem

No test, checker or promise may be weakened to get a pass. A test of a deleted heuristic must become an equally strict test of the
invariant, with a PACS that has the correction. This review covers the changes from 9d6d5e8 to 16de599.

## Method

A comparison of all test names (1,942 before, 2,115 after) gave the removed ones. The reviewer read the diffs of the gateway's tests, and those of
the other tests, mutants and limits. `test_deleted_holds.py` then ran seven doubtful cases once each, on 16de599 and on release 0.2.1, with the mock
PACS and SQLite. Release 0.2.1 stands in for 9d6d5e8, which still had its heuristics. It passes all seven, and 16de599 passes one.
No existing test and no mutant was run. The refactored helpers of `src/protocol/testing`, `src/model/testing` and `src/supply/testing` were not read,
except `view_check.h` and `gate_exactness.h`.

## Objections

The query confirms only UIDs and the patient. Most rewritten tests correct the patient, so they cannot show what the deletions lose.

| | Scenario | 0.2.1 | 16de599 | Remedy |
|---|---|---|---|---|
| 1 | After a declared restore, a sender replays its history, as step 5 of `spool.md` allows: an image, then that image as a lateral view, or a rejection note | No report | The withdrawn score is stored. Nothing alerts or retracts it, since the PACS has the image | Hold new reports during a restore, which is an exact rule; or withdraw that option |
| 2 | An undeclared snapshot includes the tombstone file, and precedes a correction to a lateral view | No report | The withdrawn score is stored. `spool.md` forbids restoring that file, but its default path is on the spool's volume | A strict expected failure. `known_issues.md` says that no fix exists, but the witness was one |
| 3 | `RandomHistoryTest` checks that the current request was sent at some time, and exempts every repeated transmission | The last report had to be the current version | By reading: a revert that is taken for a duplicate passes | Compare the last delivered version, and exempt only after a restore |
| 4 | As 2, but the file is kept, and the gateway is killed directly after confirming the correction | No report | The withdrawn score is stored. The tests now wait for the tombstone's copy | Sync before the confirmation, or list the interval as a known issue |
| 5 | The PACS keeps the original beside a corrected copy with new UIDs, as Orthanc does by default | Only the right patient's report | The wrong patient gets one too. The design accepts that, but only the journal says so | A known issue, a changelog line and a strict expected failure |
| 6a | Erasure of a recompressed copy with new UIDs in another study | Names the original | Names nothing before the next recheck. `patients.md` says so | Keep that case, with a recheck |
| 6b | Pending inputs of 0.2.0, and their corrections | Each is held | The test asserts `waiting`, which holds under any rule | Rename it, or serve the stored version |
| 6c | The planner's capacity | Default constants were compared with measurements | The test fits `--ot-ns` to the measured CPU time | Pin the defaults and the rate to a measurement |

## The gateway

Names omit `test_`, and long ones are shortened.

| Changed or removed | Now covered by | Verdict |
|---|---|---|
| `NearlyEqualPicture…`, `AnotherOrientation…`, `AcceptedImageOfAnotherPatientAndRendering…` | `CorrectionWithOtherPixelsGetsTheOnlyReport`, `correction_with_a_nearly_equal_picture_gets_the_only_report` | Accepted. The C++ test's own stub defers the report, so only the Python test shows the query |
| `RevertHolds…`, `ImageWithoutAnInput…Holds…`, `DistinctPictureKeepsARestored…` | `RevertStops…`, `…StopsItsReport`, `ReleasedReportOfARestoredSpoolNeedsThePacs` | Accepted |
| `AnonymizedCopyOnlyHolds…` | `AnonymizedCopyCorrectsNothing` | Accepted: the PACS decides both reports |
| `SlowCopyUndoesNoCorrectionWithNewUids`, `ConcurrentCopies…`, `ConcurrentDuplicate…`, `OriginalIsRefusedIf…`, `…FoundInABacklog…` | `CorrectionWithNewUidsGetsTheOnlyReportInAnyOrder` | Accepted, with objection 5 |
| `SlowOriginalDoesNotOutlastItsErasedCorrection…`, five slow-upload tests | `slow_first_upload_gets_no_report_after_its_correction_with_new_uids` | No wrong report. The original of an erased copy is now stored until a person erases it. None repeats the eight concurrent uploads, whose race is deleted |
| `ErasureIncludesANearlyEqual…`, `SearchKeepsTheHeldCopy…`, `ErasureOfTheReverted…`, `erasure_finds_a_report…`, `erasure_includes_a_dropped…`, `erasure_names_the_original_of_a_refused…` | `SearchNamesOtherPatientsRequests…`, `SearchFollowsTheSimilarIdsOfFormat4`, the `erasure_names…` tests | Weaker by design: named, and not erased. The changelog says so |
| `SearchNamesADeliveredOriginal…`, two `search_names_the_delivered_original…` | `erasure_names_the_delivered_original…`, only within one study | **Objection 6a** |
| `SearchComparesMoreThanOneBatchOfRequests` | None | A search names at most 256 per key, as `patients.md` says |
| `UpgradeComputesASketch…`, `StoredSketchRecognises…`, seven `RestoreWitnessTest` cases, the client's and the server's witness test | None | Accepted: they test only deleted mechanisms |
| Both `RandomResendTest` cases | `RandomHistoryTest` | **Objection 3.** It adds restores, moves and lifts, but has 1,440 steps instead of 3,360, and no two images under one UID |
| `OldCopyIsRefusedAfterTwoCorrections`, `PartsOfADelayedMessage…`, `SlowCopyUndoesNoRejectionNote…`, `DelayedRelease…`, `held_report_test.cc` | The same names | Accepted: the PACS decides the cases with another patient |
| `CorrectionKeepsThePriority…` | The same name, with one patient | A correction of both patient and pixels loses the priority. That costs only time |
| Corrections with new UIDs: `same_acquisition`, `without_any_time`, `any_version`, `changed_resend`, `saturating_window`, `saturated_picture`, `undecodable`, `name_and_birth_date`, two of `former_requests` | Each has a successor that removes the original from the PACS. Those of `gateway_corrections` count the deferrals exactly | Accepted, with **objection 5** |
| `smooth_picture`, `mirrored_correction`, `refused_correction_withdraws…`, `random_sequences` | Successors with exact lists of reports | Accepted |
| `correction_with_another_window_names…` | Patient or window, and none for both | Accepted: the recheck handles the former report |
| `real_scans_under_one_uid…` | `…are_neither_held_nor_superseded` | Accepted: it tested the estimate |
| Six move conflicts, `another_one`, `moved_snapshot`, `clones`, `old_copy` | `move_sends_no_report…`, and the others' successors | Accepted. The first gains a conflict with one patient |
| `replayed_history…`, `recent_copy_of_a_running_spool…`, `resend_after_restore…` | The same, with corrections of the patient only | **Objection 1** |
| `recent_snapshot_of_the_volume[witness]` | None for a correction that keeps the patient | **Objection 2** |
| Three `witness_recognises…`, `restored_spool_holds…[downtime, witness]` | `snapshot_…_sends_no_corrected_report`, `[none]` | **Objection 4.** Their corrections that keep the patient are a gain |
| `allows_for_the_deliveries…`, `repeats_the_erasures…`, `test_tombstones.py`, `test_spool_upgrade.py` | The same scenarios | Accepted |
| `DowntimeAboveTheLimit…`, `reports_leave_by_themselves…` | An outage holds no report | Accepted: a known issue is closed |
| `…holds_the_report_of_a_cropped_input` | `pending_requests_of_0_2_0_stay…` | **Objection 6b.** `test_former_requests.py` covers the deferral |
| `deliver_reports`, `end_restore` | Exact counts | Accepted |
| Two limits of the spool, the compaction of `queues`, the downgrade steps | The same assertions | Accepted |
| Leading spaces of an ID; an assigned ID without Latin characters | Passing tests | Stricter |

## Other changes

| Change | Verdict |
|---|---|
| The expected failure after CPU steal is deleted; two disabled simulations are enabled unchanged | Stricter |
| The known issue of a large bundle has another disabled test; `UnloadedModelIsUnservable…` uses placement | Accepted |
| An OT query no longer waits for the previous check: four tests, and the mutant `query_before_check` | Accepted as a changed protocol: ordered verification has its tests and its mutant. `ot-stream.md` has the argument, which this review does not verify |
| `check_of_leaves` becomes `no_output_sum`; other mutants follow their lines | Accepted |
| Known answers, LPN sets, byte and flight counts, 20 requantize layers | Accepted: exact values of unreleased versions |
| Two words on one OT no longer abort; pads have 128 bits | Accepted: a new case checks that this view is exactly uniform |
| Wide gates skip the bound on a piece's pad bytes | Accepted: their chunks may hold one block, and a new test bounds the plan's memory |
| Refusals of wide words, products, inner activations, ensembles, interpolated maps and models with only maps | Accepted: they are features now, with accuracy tests |
| The cost model's baseline link; triple jobs; model admission; usage counters | Accepted |
| `test_reload.py` runs its load until the block ends, and waits 120 s instead of 30 s | Accepted: every request must still succeed |
| Integration tests keep a pool of 16; the fleet model has parameters | Accepted: fault tests use the default pool |
| The pause benchmark reads the server's memory limit instead of 3,072 MiB | Accepted: that is the promise, and the bound of 1.25 stays |
| `test_the_plan_without_dealers…` | **Objection 6c** |
| `known_issues.md` loses six rows, and part of a seventh | Accepted. Objections 1, 4 and 5 need rows unless they are fixed |
| `reliability.md` | Unchanged |

## What was done

The hold during a declared restore is [back](gateway-decisions.md#the-hold-during-a-restore-came-back). The snapshot with its tombstones and the original beside its copy are
stated in the known issues and the changelog. The authors revised the random histories' checker and the upgrade test of pending inputs. These changes were not reviewed again.
