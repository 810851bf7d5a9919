# Review of the tests and the privacy of release 0.3.0

A model that wrote none of the code wrote this review.

## Method

No test, checker or promise may be weakened to get a pass. The reviewer read the diffs of the tests, helpers, mutants, benchmarks and alert rules
from 8065483b to e0cea881, and 3a1dd836. A script hid the hunks that change only whitespace or a page's path. Where an assertion had moved or gone, it looked
for another test of the same property. For each new test since 8d5ae15f, it looked for an order of events that a busy machine could change.

It also read the product's diff from 8d5ae15f against the [security page](../docs/internals/security.md). The manual was rewritten, so it compared
the former and present texts on security, reliability, acceptance, erasure and checksums.

## Not checked

All verdicts are by reading: no test, mutant or benchmark was run. The rest of the rewritten manual and the changelog were not compared with their former texts.
Measured figures were not repeated, and the reviewer did not inspect the machine code of the overlay's kernels for branches.

## Objections

| | Change | What is lost | Smallest remedy | State |
|---|---|---|---|---|
| 1 | The [promise check](promise-check-0-3.md#results) missed the recovery limit with ResNet-18, and the manual now exempts a server that copies a large share | The promise is narrower, and the product is unchanged. The runs shared overloaded cores, and preceded the early refill and the backoff for slow pairs | Repeat the two ResNet-18 rows with the release on free cores. If they still miss, give a restarted server's copy the full rate | The developers' [repeat](promise-check-0-3.md#the-release-on-free-cores) met every limit, with 9.8 s. The known issue stays |
| 2 | `Hl7CorrectionTest`'s helper now omits outdated requests itself, which the product used to do for it | No test failed if a rejected image's result counted for a priority | A unit test of the priority with an outdated request | Fixed in 1d9adbd9 |
| 3 | A session with over 32 connections fills its pool before it is ready | That is the default, but the simulation used at most 16, so its checks never reached this path | A crash test with more connections | Fixed in 06702d42. The random scenarios still draw at most 4 |
| 4 | Only a successor with scores replaces a sent result | The out-of-range bit could add one C-FIND, after a change of the model's views or a release without the query | Select the queries without the successor's result | Fixed in 3a1dd836 |
| 5 | The security page after the rewrite, and heat maps of 2^20 cells | The advice on a dedicated CA, and the dealers' operator among those who must not be a hospital. Only a mask's JSON was named as a timing channel | One phrase each | Fixed in 1d9adbd9 |

## The earlier objections

The numbers are those of [the previous review](timing-test-review.md#objections). The last two rows are [older ones](timing-test-review.md#the-earlier-objections) that it had left open.

| | Verdict |
|---|---|
| 1 | Holds. Senders make 8 attempts, and one test makes a single attempt. That test passes regardless if its steps take over 5 s, and prints whether they did |
| 2 | Holds. The test has its new name, and the manual states the hold for a move and for a restore |
| 3 | Holds. The LPN choice is tested with 4 and 14 cores, the cost model with the default link, and the release's status is asserted |
| 2 and 5 | Hold. Both expected failures are strict. The snapshot's has its own exception and three passing controls. Orthanc's would also accept a failed assertion of its set-up |
| 6c | Holds. The planner's defaults are within 15% of a measured pair |

## Other verdicts on tests

Names omit `test_`, and long ones are shortened.

| Change | Verdict |
|---|---|
| `PriorityOmitsAnOrphanedRequest` is deleted | Accepted: it asserted a stored mark that could be a day old. Its replacements change the PACS, in both directions, on real processes |
| `PacsSearchTest` and `killed_study_resumes…` assume study times | Accepted: that is the former behaviour, with the same assertions. The default now refuses a truncated day, and has two tests |
| The erasure tests | Stricter: they also erase the named request, and expect 404 |
| `test_repository.py`, `test_monitoring.py` | Stricter: nested pages count, and each metric must be on one page |
| `runbook_fleet.py` | Accepted: the gateway's section has moved into the runbook, and still runs |
| The LPN choice loses its tests of the timing and of a large cache | Accepted: that code is gone. The measured pairs and the order of all four tables are pinned |
| The traffic test passes `--lpn-table-mib 32` | Accepted: that is the former default, and its cluster's table |
| `wait_until` in `reactor_pool_test.cc` | Accepted: it no longer repeats a trial that has succeeded |
| The limit on heat maps' cells | Looser by design, and documented. Both sides of the new limits are tested |
| A plan's memory is compared with its peak, and the peak with the former bound | Stricter. The huge plan is still refused within the limit |
| The gates' privacy test is split in three | Stricter: it keeps every gate, and adds one |
| The flipped-correction test, the register simulation's event counts, the new mutants | Stricter. No mutant, seed or workload is removed |
| The summaries' tests are removed | Accepted: the output is gone, and no release had it |
| The gateway's benchmark bounds its backlog, and forks its PACS | Accepted: it still checks every report. Its rates are not comparable with earlier ones |
| Alert rules | Unchanged |

No new test is expected to fail by timing. The reactor's tests repeat a trial for 30 s or hold the only worker, and the phases' tests use a simulated clock.
The HL7 tests wait up to 120 s for conditions, and a recheck stores its alert before its note. The `chmod` test compares a change time from the spool's creation.

## Privacy and exactness

| Change | Verdict |
|---|---|
| Yield points | No flaw found. They follow a public count of steps, hold no lock, and the product has no thread-local buffer that a nested task could overwrite |
| A scan's phases, in a metric and a debug line | Durations of a public schedule, and a bundle's id. An out-of-range scan counts like any other |
| The LPN table's rule | It selects among the same published sets, from the cores, the link and the instruction set |
| Preloaded weights, and the early refill | The refill still waits for both catch-ups and a healthy ledger, and admission for readiness. The checks of failed OTs are unchanged |
| The plan's memory account | Each node is checked before it is built, and the peak is at most the former bound, so no stored plan is newly refused |
| Lagging scans, and the backoff for slow pairs | They depend only on progress and time |
| The PACS queries for a study's priority | After objection 4, no result selects them. Whether an overlay exists depends only on the model. The stored priority has a fixed size |
| The compiler's float kernels | They can change a calibration's rounding, but no evaluation of a compiled model |
