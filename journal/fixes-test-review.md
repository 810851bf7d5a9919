# Review of the tests that the last fixes of 0.4.0 changed

An independent reviewer (a model) read every removed or changed line of the tests, their harness, the CI scripts and the manual from fda266d1 to 4774a696, and the earlier
commits c1d1eafb, 69fcfb02, fe19a67b, 259470be and 274f6d89. It also read the new tests for races and missing assertions, and ran nothing. No earlier test was eased to pass.
The new test of a record was narrowed: see objection 11.

## Changed tests

| Test | Commit | Change | Verdict |
|---|---|---|---|
| Wire checker, mutant `no_early_dial`, `test_model_listing_changes.py` | c1d1eafb | A needless suspension is a violation, and two failures must have their own cause | Stricter |
| Random scenarios | 259470be | Connections stall in every cut | Stricter |
| `check_transfers` | fe19a67b | A duplicate is allowed up to the product's own limit | As the previous review asked: stricter on slow links |
| Pacer, short cuts, five seeds | 274f6d89 | New expected failures | The passing test keeps its limits |
| All C++ expected failures, and five in Python | 721beafa, e1e2f285, 79b3c7a0 | Each accepts only its own failure | Stricter |
| Upgrade tests | 721beafa | CI builds three releases, where it skipped them | Stricter |
| Default pool, a wait of 30 s, a poll of 5 s, a real timeout of 5 s, 24 seeds, PostgreSQL's `fsync` and `connect_timeout` | 721beafa, 342adbb9, 79b3c7a0, e1e2f285, 0765285e | Earlier easings are undone | Stricter |
| `harness/resending.py`, `test_gateway_that_has_not_stalled...` | 79b3c7a0 | A refusal is repeated only after a measured stall | Stricter than the harness. The test may now repeat too, but lost its blanket excuse |
| Fault checker | 4d45e660 | A suspension is exempt only after a long pause of that pair | Stricter |
| Simulated disk loss | e1e2f285 | It loses the usage file too | Stricter |
| `PausedPairIsNotMistakenForASlowOne` | b2ed2ddb | Adds a study, and a bound on the penalty | The old test was wrong: it left ties between two idle pairs to chance. The study helps the old assertion, but the bound checks the same directly. See objection 1 |
| `APairFailsOnlyWhileTheOwnPairIsReady` | 63d5364a | Checks a pair that was alive before the interruption | The old line asserted the bug. As strict |
| `AScanLateInACut...` | ad5b3ae5 | Moves from the resolver to the dispatcher | The old test demanded a version that no message had carried. As strict, and the rest stays an expected failure |
| Promise checker | ad5b3ae5, b771e862, f04ac021 | A pending or failed request may name no version, and may then get any version up to its result | Needed for late binding, but it demands no outage. See objection 2 |
| `APublicationRestoresALostShare...` | 4f79e1b8 | The cluster holds the version | The old test contradicted `EachPairOfOperatorsGetsItsOwnSharing`. As strict |
| `ADelayedCommandUndoes...`, `test_a_restored_pair_adopts...`, `test_permission_change...`, `test_png_rows...`, `test_correction_after_the_expiry...`, `test_result_is_retracted_after_an_ineligible...`, `test_erasure_includes...` | Several | Former expected failures | Each keeps its assertion, and most add cases |
| `test_a_restored_pair_copies_no_share...` | a7f4bf11 | The set-up removes the new record of the transfer | Keeps the old situation and its assertions |
| `test_heat_map_that_reveals...` | c8223ce4 | The publication refuses, not the compilation | As strict outside a local cluster, with more forms |
| `test_stored_mask_in_the_wrong_position...` | 3133a24f | A case of a regular test | Stricter. The remaining limit has its own test |
| Two tests of `test_publication_evidence.py` | 9a6044c4 | Declare `--windowing file` | Needed by the stricter rule |
| `test_note_with_a_long_list...`, `test_erasure_names_the_last_version...` | 8b5dd18a | Expect a retraction for an alert, and an erasure for a mention | Stricter |
| Spool format tests, seeds' accessors, the pacer's samples, `ScriptedPacs` | a5be2110, e1e2f285, 7254fa1f, 1a897d1d | Follow a format or an interface | Unchanged in substance |
| Five scripts of `tests/known_issues` | 7cfe4f7b | Regular tests replace them | Same triggers and assertions |
| `ShareStoreTest`, `test_idle_connections.py` | 7dfb5a00, 79b3c7a0 | Changed after their first commit | Both stricter |
| `test_many_unanswered_reports...` | 719cacdf, 6dd727d2 | A former expected failure. "No attempt has timed out" replaces its 3 s | The same cause, without a bound on the delay. The fix covers one patient's reports, and the rest stays an expected failure |
| `test_destination_that_is_down...` | 719cacdf, 9c9595af | A former expected failure. It repeats no store, and checks the overlays | Stricter |
| `AFlippedBitInAnUnfinishedBundle...`, `test_permission_change...`, `test_stale_servers.py` | Several | More cases, and a result in place of its version | Stricter |
| `test_a_pair_that_loses_both...` | 0f41cff1 | Deletes only the ledgers, and restores them under load without a failed attempt | Stricter, but the disks are no longer empty |
| `test_note_with_a_long_list...` | 8f92d6d7 | The unlisted image may have a state of its recheck | A failed query leaves one. It still forbids each retraction and alert |
| `test_scan_whose_commit_outlasts_a_crash...` | 43efbdee | Crashes at a fixed sync | The same failure, without a race |
| `test_the_advice_leads_to_a_publication` | ddc567b7 | Declares `--windowing file` | Needed by the stricter rule |
| A case of `test_original_beside...`, and `test_unchecked_report_is_replaced...` | 719cacdf, f68ef081 | Left with the fixes that were undone | Both bugs are known issues again |
| Record checker | 59493b6a, 91d3cedd, 1148df46 | Allows late binding after a fault, and two more outcomes after a restore | Each is as narrow as its cause. It replaces nothing: the promise checker and its tests stay |

## Adapted scripts of the testers

| Script | Change | Verdict |
|---|---|---|
| `late_message_lowers_stat`, `limits_support` | Skip a closed socket, and name the token | Only the set-up |
| `restore_command_meets_standby` | Reads the manual's code block, and expects 410 for 404 | A lost request now has that status, and only a restore gives it |
| `restore_loses_scan_and_changes_outcome` | Accepts 410 with an entry in the list of lost requests | Right, since no backup holds the later result. A silent loss, `failed`, and any loss in the control still fail |
| `crash_loses_correction_tombstone` | Pauses at each message until the commit | The commit moved to a later message. It also demands that no response has left |
| `stalled_tombstone_volume_stops_evaluation` | Submits its scans before the stall | Right for the evaluation. The refusal of uploads during the stall is a known issue |

## Promises

A gateway's confirmation no longer always names a version: a scan of an outage is bound later, and still has exactly one. A restore can bring back erased
[digests of expired reports](fixes-secrecy-review.md#objections), and a destination's long outage can reduce its overlays. No other promise was narrowed, and that of recovery has its former wording. Each deleted known issue has a fix and a test,
and each new limit an argument, with the exceptions below.

## Objections

| | Objection | State |
|---|---|---|
| 1 | Seed 11 of `PausedPair...` left CI, while the two other repaired seeds stayed | Fixed in b9fb24ed |
| 2 | The promise checker would pass a gateway that never binds at the acceptance | The record checker demands a fault, and has a planter for it |
| 3 | The copy of a large share left the known issues, but the recovery was measured at 10.3 and 10.8 s during a publication, on a loaded machine | Answered after the review: [on idle cores](fix-costs-second-part.md), all 12 recoveries took at most 6.9 s |
| 4 | A flipped bit during a task became a limit without a fix. The argument covers only the last instruction, and repeating the task would find the tested flip | It is an open bug again |
| 5 | The loss of `attempts` after a stall of both usage files and a crash has no row | It has a row |
| 6 | The manual no longer says that a checksum finds any change within one word | Restored |
| 7 | `test_a_node_stops_after_a_bit_flip_in_its_machine_code` fails without root | It is skipped without root |
| 8 | A correction of only the pixels became a limit without a fix, although a C-GET would show it | It is an open bug again |
| 9 | `DISABLED_HearsTheFirstRefusal...` passed after a stall of 1.25 s, and `test_many_unanswered_reports...` needed an evaluation within 10 s | Fixed in 6dd727d2 |
| 10 | `test_record_check.py` could meet two open bugs, depending on the interleaving | ab64f4b5 moved their rules to an expected failure. It is not strict, and accepts any cause |
| 11 | That test's faults were narrowed after it had failed. It still depends on the interleaving | It [passed 8 of 8 runs](record-runs.md) at f68ef081. The [journal](record-checker.md#the-test-in-ci) states the change, and the omitted violations are known issues |
| 12 | Several new known issues have no expected failure | Open |

A second independent reviewer (a model) read the exemption of `check_memory_integrity` in `lattice/constant_time.supp`, and found it sound: that branch goes the same way for every intact key.
Its wildcard would also hide a new secret-dependent branch in that function.

A machine that stalls for 2 s can now fail the fault checker, and the tests with PostgreSQL, since both lost their excuses.
