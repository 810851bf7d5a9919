# Review of the tests and promises that changed with the work on the tail

An independent reviewer (a model), who wrote none of the code, read every removed or changed line of the tests, fixtures, fakes, checkers, mutants and simulator from 6846efb1 to
bb7e54aa, and the changes of the manual. **Nothing was built or run**, so each verdict is by reading. [Another review](tail-single-use-review.md) covers the retransmission filter.

No existing fault test lost a seed or part of its workload. Two existing assertions are weaker, and four new tests were eased after their first commit. The numbers refer to the [objections](#objections).

## Existing tests

| Test | Commit | Change | Verdict |
|---|---|---|---|
| `LiveScansStayTimelyWhileOneBackfillBundle...` | 98cdefa1 | Enabled, and otherwise unchanged | Stricter (1) |
| `NoRequestExpiresAvoidably...`, `NoRequestExpiresAfterACutOfHalf...`; `NoUrgentShareWaitsLong...` | 2e1df1a9; 1a055945 | Enabled, and otherwise unchanged | Stricter |
| 15 slow scripts | 93e2fea2, d07e6f56 | Unchanged, and must now pass | Stricter, but outside CI (9) |
| `test_no_scan_waits_behind_a_backlog...` | 3cdecbfd | Must pass, and compares 20 results. It waits for the twentieth attempt instead of sleeping, with a longer deadline | Stricter. The output is still unread until then |
| `PauseDoesNotLowerTheEstimatedRate` | fcee08a4 | A penalty of 0 became one of up to 15% of the idle latency | **Eased** (6). Nothing checks that it ends |
| `LongPauseEndsTheSession...` | 931706d8 | Memory and running scans are checked after 301 s instead of 6 s | **Eased with the product** (10). The answers' times are unchanged |
| `LongOneWayPartitionEndsTheSession` | 931706d8 | One session instead of two | As strict |
| Both wire checkers: no computation on a refused attempt | 35872b28 | They exempt a suspended session's refusals | As strict together with `ScanOfARefusedAttempt...`, which compares the frames of two scans. The manual lacks the exception (10) |
| `PairThatKeepsMissingTheTarget...` | 884931aa | Deleted with the backoff | As strict. Its successors bound the p99 and the attempts, also for slowness that no ping shows |
| `ExpiryIsWidespread...`, `OnlyAClientWithABacklogYields...`, both `WidespreadExpiry...` | 2e1df1a9 | Replaced by `DeadlineMonitorTest` and tests of the router and the offers | As strict. They asserted replaced rules, and the load tests kept their limits |
| `TheEndOfThePool...`, `BacklogThatIsFar...`, `LateRequestStatesItsDemand...` | 2e1df1a9 | Deadlines in place of two flags | As strict. `DemandDividesTheLateRequests...` checks the new field |
| `OfEquallyBusyPairs...` | 0cb257dd | The exact order under the new cost | As strict |
| `PoolIsDividedByDemand...` | 7b8ccace | Fractions in place of rates, with equal targets | Stricter by one case |
| `SlowHospitalLeavesHalfOfTheMemoryToOthers` | 1a055945 | 10, 5, 2, 1 and 1 shares instead of 10, 4, 4 and 2 | As strict. The counts are exact, a fifth hospital is served, and the product's budget is three times as large |
| `ReloadDropsOnlyTheBundles...` | e3e9e0db | Counts each dealer's orders | As strict |
| `FramesCountAgainstThePartnersSilence` | fcee08a4 | Drops the ping | As strict. It would assert nothing otherwise |
| `test_kill_at_each_sync_of_the_file`, and its library | 5d77e54a | The request log's syncs do not count, and a scan now causes some | Stricter. The test was wrong, and its numbers are unchanged |
| `AFailedCheckCountsOnce...`, `RowsHaveTheReferenceTaps...`, `TcpPathTest` | 640bb076, 8b70dc15, 85788a1c | Further seeds and cases | Stricter |
| `DealerTest`, `CanaryServiceTest`, `BundlePadsDeathTest`, `OtSession`, `PathModel`, an alert's text | Several | Changed interfaces | As strict |
| The fixtures' seeds | 2e1df1a9, 6a79efc3 | They add a flag whose default is 0 | As strict |
| The simulator's workers, planner and network | fcee08a4, 628a7015, 1a055945 | The ping's task takes no time. Shares hold memory from their first bytes | As strict. Other tasks and links keep their times |
| The fleet model | 187b95af, 2e1df1a9 | Pings, slow hosts and optional kept pools | As strict. Earlier scenarios still lose their pools |
| Random scenarios | 11536f8d, 931706d8, 1a055945 | 125 connections, stalled connections and large shares, without a change of the earlier draws | Stricter, with a gap (5) |

## New tests that changed after their first commit

| Test | Commit | Change | Verdict |
|---|---|---|---|
| `ItsFloodLeavesTheBundlesOfAnotherHospitalsStudy` | 80063e7d | A pool of 4, and 15 s instead of 20. But the fast model's 160 timely scans are no longer required, and the flood needs 4 results instead of 8 | **Eased** (3) |
| The simulator's phase of large shares | 3eef0c99 | Two evaluations instead of one, for scans of up to 4 MiB | **Eased** (4) |
| `FollowsASlowerPathWhoseQueueNeverOverflows` | 85788a1c | The model gained windows. But the mean delay replaced the peak, and a path of 0.8 one of 0.9 | **Eased** (7) |
| `AFullPairGeneratesLittleMoreThanItsScansUse` | 701868e6 | Subtracts the pools' growth, and runs three times as long | As strict. The test was wrong, since pooled triples are no waste |
| `RetransmissionOfAProcessedFrame...` | 14ee563e, 5e2c87ea | Cuts after a scan's message instead of after 70 ms. Then only with dealers, one data connection and one low count | The test was wrong, since a repeated heartbeat is harmless. But its workload is **eased** (11) |
| `LongCutAtAnyTime...` | c82232c0, 35872b28 | Each attempt must have ended before the cut does | Stricter |
| `test_confirmed_records.py`, and a test of full segments | d9e79a8a, c8fa38f9 | Deleted with their reverted changes | No objection. The expected failure remains |

## The manual

| Change | Verdict |
|---|---|
| Single use, except for an identical retransmission | As strict |
| Isolation includes a short cut | Stricter, and wider than its test (5) |
| A silent partner's session keeps its secrets for 5 minutes instead of 5 s. Unacknowledged messages, and more output shares, are outside `memory_limit_mib` | **Narrowed**, and documented (10) |
| Large shares, memory snapshots, copies of verdicts, the output of `infer` | Stricter |
| A restore of all servers | Unchanged, after a correction (2) |
| The deleted issues of short deadlines and of slow uplinks | **More is deleted than was fixed** (8) |

## Objections

1. *Repaired in ec07ebb2.* An enabled test was still registered as an expected failure, which would have failed CI.
2. *Repaired in bb7e54aa.* The known issues still promised the reverted restoration of a lost change.
3. **`ItsFloodLeavesTheBundles...`** no longer checks what the flood does to the fast model. Require its 160 timely scans again, and keep the first form, with the default pool, as a second case.
   The [halved rate](preemptible-supply.md#each-changes-own-gain) of the flood justifies 4 results only for the small pool.
4. **The limit for a duplicate is twice the product's**, which is 2 MiB plus one second of the link's recent rate. So it also excuses scans of 3.0 and 3.9 MiB at 2 Mbit/s, whose duplicate takes 13 to 16 s.
   A second attempt of a small scan is right. Allow it up to `kMinDuplicateBytes` plus one second of `bandwidth_mbit_s`, and correct the comment of `check_transfers`.
5. **Random scenarios stall no connection in a cut of 3 to 5 s**, nor in a shorter one below 16 MiB, because the checker would then forbid a failed attempt. Those are the cuts that TCP's backoff prolongs, and the
   manual says that an attempt fails only if a fault outlasts `session_timeout_s`. Remove the exclusion. What then fails needs a fix, or an expected failure and a known issue. So does the [drain during a cut](bugs/drain-during-cut-fails-attempts.md).
6. **`PauseDoesNotLowerTheEstimatedRate`** says that the penalty ends without a further scan. Check that in a second run: after 10 s without load, it must be below 10 ms.
7. **`FollowsASlowerPath...`** needs its path of 0.9 and a bound on the peak delay again. If the pacer cannot meet them, the journal must say so, with the values.
8. **Two deleted known issues are partly open.** In an overload with a deadline of at most 15 s, late requests still expire while newer ones succeed, by design, and up to 8 requests may still expire after a cut near the capacity.
   Batches at 1 and 2 Mbit/s to 4 pairs have no test and no recorded rerun. List them again, or test them.
9. **Some bugs have no test in CI.** Only a slow script covers the timeout of `load`, an HTTP response's progress, and the gateway's malloc arenas. Run that stage once on the final commit, and add short tests.
   The [failing seeds](seed-independence.md#open) have no expected failure. Register one seed of each, and run them with 6846efb1, since some may be regressions.
10. **Two protections are weaker than before**: the time until a session is wiped, and the memory outside the limit. Both are recorded costs of fixes, and need the owner's decision.
    The reliability page must also say that a suspended session may compute a refused attempt's scan on public values.
11. **`RetransmissionOfAProcessedFrame...` no longer runs without dealers**, so no test repeats a generation frame. Keep the first form for both modes as a second test, and require an exact result or none, and service afterwards.

Three new tests show less than their names say:

- `test_restored_nodes_exit...` checks the exit, but not that nothing was sent before it. Count the bytes that reach a tap after the counter has changed.
- `test_listing_serves_no_excluded_hospital...` accepts any failure of `infer`, also a timeout on a slow machine. Assert the refusal's cause.
- `FloodThatSaturatesAnInterface...` passes without a fix, and a harder form failed and was [not kept](bugs/flood-through-an-outage.md). Its known issue rightly remains.

No race was found in the new tests. Apart from timeouts, only the new slow script depends on the machine's speed, with its 3 s for each small scan. New files of unit tests were read only in part.

## From 3829d192 to 6846efb1

These files had no verdict yet.

| File | Commit | Change | Verdict |
|---|---|---|---|
| The simulator's `hospital.cc`, `hospital.h` and `CMakeLists.txt` | 565bc004 | Optional usage counts, with the former day by default; further tests | As strict |
| The simulator's `cluster.cc` and `cluster.h` | 565bc004, 5ca92c71 | An empty disk also loses the failed checks and their copies | Stricter |
| `test_shared_spool.py` | 862a98d8, c822ccf0 | Two more suites run on PostgreSQL | Stricter |
| `exp_counter_shim.cc` | c6bfad1e | An optional stall. The counts are unchanged | As strict |
| `promise_record.py` | 0f0f5212 | Reads a named token | As strict |
| `scripts/jobs` | cdc16b6b | The slow scripts get a stage outside CI | As strict. That commit added all of them, so no test left CI (9) |

## Repairs

The developers then restored the strict forms of 3 to 7 and 11. The pacer's two cases (7), a cut of 4.9 s and a drain during a cut (5), and five seeds (9) fail, and are expected failures. The known issues and the
reliability page have 8 and 10. Still open: short tests for three bugs and the seeds on 6846efb1 (9), and the count of bytes in the snapshot's test.
