# Review of the tests that changed for timing and speed

A model that wrote none of the code wrote this review.

## Method

No test, checker or promise may be weakened to get a pass. The reviewer read the diffs of the existing tests, helpers, mutants, alert rules and
documented promises from 16de599 to 8065483b. Where an assertion had become looser, it looked for another test of the same property.

## Not checked

The verdicts are by reading: no mutant and no changed Python test was run. New test files, benchmarks other than the promise record, and the
changelog's shortened list of fixes were not reviewed. Measured figures were not repeated.

## Objections

| | Change | What is lost | Smallest remedy |
|---|---|---|---|
| 1 | Nearly all Python senders repeat the refusal of a delayed message, with up to 30 attempts | A gateway that refuses prompt corrections, erasures or releases for 29 s passes. A stall explains only 5 s | Allow 8 attempts. Add one test on free cores whose senders correct, revert, erase, lift, resend and release without any refusal |
| 2 | `move_of_an_old_copy_holds_no_report_of_another_gateway` now expects one held report after a backup's move | The hold is intended, but the name and the manual's section on moves omit it: every gateway's new reports wait for a release | Rename the test, and state the hold there and in step 5 of the restore |
| 3 | The LPN choice is tested with 3 and 10 cores instead of 4 and 14. The cost model's large case loses the default link. The upgrade test ignores its release's response | The inputs of the measured machines are no longer pinned | Keep those inputs with their new values, and assert the status |

## The earlier objections

The numbers are those of [the previous review](growth-test-review.md#objections).

| | Verdict |
|---|---|
| 1 | Holds. A declared restore holds new reports, with tests for a lateral view and a rejection note |
| 2 | **In part.** The query now covers the view. A note or other pixels under one UID remain, as a known issue without a test. Add a strict expected failure |
| 3 | Holds. The checker compares the last delivered version, allows one repetition per restore, and runs 70 histories. It still has no two images under one UID |
| 4 | Holds. The file is synced before the confirmation, and the tests no longer wait for it |
| 5 | **In part.** The known issue and the changelog line exist. Add the strict expected failure |
| 6a | Accepted without a new test. `erasure_names_the_delivered_original_of_a_secondary_capture` has another study and a recheck, which compares no pixels |
| 6b | Holds. The stored inputs are evaluated, and their logits are compared |
| 6c | **Open.** The test still fits `--ot-ns` to CPU times from before the new kernels and gates. Compare the default constants with a saturated rate of this release, or list the gap |

## Other verdicts

Names omit `test_`, and long ones are shortened.

| Change | Verdict |
|---|---|
| The mock PACS keeps an attempt's behaviour from its query | Accepted: `each_retry_queries_again` still fails if a retry skips the query |
| PostgreSQL without `fsync`, and `connect_timeout=30` | Accepted: no test cuts the power, and the silent primary keeps the default |
| Waits for a stored document, a metric, a scan or a stopped thread replace sleeps and single reads | Accepted: the assertions are the same |
| `resend_retries_a_failed_scan` restarts the gateway | Accepted: `ResendOfAFailedImageReplacesItsFailureReport` has no restart |
| `move_keeps_the_mark`, `timeout_is_an_explicit…`, `submission_that_waited…`, `poll_that_times_out…` | Accepted: the short timeout applies only to the step that tests it |
| `a_leader_gets_its_session_back` counts from the listening port; the runbook waits 120 s | Looser, and accepted: neither bound is a promise |
| `load_survives_an_activation…`, `a_request_that_two_pairs…`, `clean_evidence` | Accepted: they run until their condition holds, and every request must still succeed |
| Two delivery tests queue their backlog first; `matches_of_a_failed_query` waits for its cause | Accepted: order and counts are unchanged |
| The metrics port waits 5 s for headers; multi-process tests have their own phase | Accepted: no assertion changes |
| The promise check sets `memory_limit_mib = 3072` | Accepted: that is the former default, and the bound no longer grows with the machine |
| A corrupt share leaves the catalog within 2 s, instead of at the start | Weaker by design, and documented. A load and a publication verify it, and two tests now parse the repaired file |
| A bundle's chunks are checked after their last use | Later by design, and documented. The fault test is unchanged, and the triples' test compares each chunk |
| An out-of-range report has the ordinary Series Description | Weaker by design: only its summary and comment show the cause. The promise record still checks the bit |
| Held and released counts during a restore; view corrections; the removed waits for tombstones | Stricter |
| Two disabled simulations, an expired request's erasure, a large exclusion and a padded ID now pass | Stricter. The flood's p99 has no margin, and its known issue stays |
| `ChainedGatesAreExact…` replaces the long gates' test; low fields are networks | Accepted: it covers the same share pairs and more shapes. The cost test pins the flights |
| The flipped-correction test; deep trees and wide taps in two tests; the reference sender | Accepted. The [privacy review](carry-privacy-review.md#findings) has one gap |
| Existing mutants follow their lines, and others are new | Accepted: none is removed |
| Known answers, costs and flight counts | Accepted: exact values of an unreleased version |
| A position bias is no longer refused; the preview's codecs; renamed interfaces | Accepted: the bias has accuracy tests, and three other refusals replace its case |
| The alert on undelivered reports is by destination; usage is written after 0.1 s | Stricter. The usage page now states what a crash loses |

## Afterwards

The developers applied the remedies for objections 1 to 3. The planner's test now also pins its defaults to a measurement. The two expected failures [exist now](wrong-answer-audit.md#two-limits-that-got-an-expected-failure). The reviewer has not seen these changes, nor the removal of the
summaries' tests with [that output](destinations.md#summaries).
