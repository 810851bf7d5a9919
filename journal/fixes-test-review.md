# Review of the tests that the last fixes of 0.4.0 changed

An independent reviewer (a model) read every removed or changed line of the tests, their harness, the CI scripts and the manual from fda266d1 to ab7ea5f0, and the earlier
commits c1d1eafb, 69fcfb02, fe19a67b, 259470be and 274f6d89. It also read the new tests for races and missing assertions, and ran nothing. No test was eased to pass.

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
| Promise checker | ad5b3ae5, b771e862 | A pending request may name no version, and may then get any version up to its result | Needed for late binding, but it demands no outage. See objection 2 |
| `APublicationRestoresALostShare...` | 4f79e1b8 | The cluster holds the version | The old test contradicted `EachPairOfOperatorsGetsItsOwnSharing`. As strict |
| `ADelayedCommandUndoes...`, `test_a_restored_pair_adopts...`, `test_permission_change...`, `test_png_rows...`, `test_correction_after_the_expiry...`, `test_result_is_retracted_after_an_ineligible...`, `test_erasure_includes...`, `test_original_beside...` | Several | Former expected failures | Each keeps its assertion, and most add cases |
| `test_a_restored_pair_copies_no_share...` | a7f4bf11 | The set-up removes the new record of the transfer | Keeps the old situation and its assertions |
| `test_heat_map_that_reveals...` | c8223ce4 | The publication refuses, not the compilation | As strict outside a local cluster, with more forms |
| `test_stored_mask_in_the_wrong_position...` | 3133a24f | A case of a regular test | Stricter. The remaining limit has its own test |
| Two tests of `test_publication_evidence.py` | 9a6044c4 | Declare `--windowing file` | Needed by the stricter rule |
| `test_note_with_a_long_list...`, `test_erasure_names_the_last_version...` | 8b5dd18a | Expect a retraction for an alert, and an erasure for a mention | Stricter |
| Spool format tests, seeds' accessors, the pacer's samples, `ScriptedPacs` | a5be2110, e1e2f285, 7254fa1f, 1a897d1d | Follow a format or an interface | Unchanged in substance |
| Five scripts of `tests/known_issues` | 7cfe4f7b | Regular tests replace them | Same triggers and assertions |
| `ShareStoreTest`, `test_idle_connections.py` | 7dfb5a00, 79b3c7a0 | Changed after their first commit | Both stricter |

## Adapted scripts of the testers

| Script | Change | Verdict |
|---|---|---|
| `late_message_lowers_stat`, `limits_support` | Skip a closed socket, and name the token | Only the set-up |
| `restore_command_meets_standby` | Reads the manual's code block, and expects 410 for 404 | A lost request now has that status, and only a restore gives it |
| `restore_loses_scan_and_changes_outcome` | Accepts 410 with an entry in the list of lost requests | Right, since no backup holds the later result. A silent loss, `failed`, and any loss in the control still fail |
| `crash_loses_correction_tombstone` | Pauses at each message until the commit | The commit moved to a later message. It also demands that no response has left |
| `stalled_tombstone_volume_stops_evaluation` | Submits its scans before the stall | Right for the evaluation. The refusal of uploads during the stall is a known issue |

## Promises

A gateway's confirmation no longer always names a version: a scan of an outage is bound later, and still has exactly one. An erasure leaves the
[digests of expired reports](fixes-secrecy-review.md#objections). No other promise was narrowed, and that of recovery has its former wording. Each deleted known issue has a fix and a test,
and each new limit an argument, with the exceptions below.

## Objections

| | Objection | State |
|---|---|---|
| 1 | Seed 11 of `PausedPair...` left CI, while the two other repaired seeds stayed | Open |
| 2 | The promise checker would pass a gateway that never binds at the acceptance | Open |
| 3 | The copy of a large share left the known issues, but the recovery was measured at 10.3 and 10.8 s during a publication, on a loaded machine | Open |
| 4 | A flipped bit during a task became a limit without a fix. The argument covers only the last instruction, and repeating the task would find the tested flip | Open |
| 5 | The loss of `attempts` after a stall of both usage files and a crash has no row | Open |
| 6 | The manual no longer says that a checksum finds any change within one word | Open |
| 7 | `test_a_node_stops_after_a_bit_flip_in_its_machine_code` fails without root | Open |

A machine that stalls for 2 s can now fail the fault checker, and the tests with PostgreSQL, since both lost their excuses. No new test has a race that reading could find.
