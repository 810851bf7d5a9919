# One decision function, and no estimate of a correction

## Problem

The gateway had 19,364 lines without tests. About 30 calls in 10 files held, released or erased a report. An interface had to make six ordered
calls, each with its own transaction, and `Submission` carried three output fields between them. About 2,400 lines estimated whether an image
corrects another: picture sketches, acquisition times, conflicts of a move, and a witness of restores on the servers. Each fix of one of them had
brought a new corner case. Since [the query before each report](pacs-query.md), the PACS answers that question exactly.

## Decision

- `decide_actions(event, records)` in `src/gateway/reconciliation` is pure, and has every rule for a submission, a refusal, a note, a tombstone, a
  restore, a release and a move. Each rule compares UIDs, identifiers or digests for equality.
- `find_next_state()` is the one table of report states, and `apply_report_event()` the only function that changes one.
- `MessageOrder::may_precede()` is the one test of a delayed message. It replaces four.
- A request's five tables load as one `RequestRow`. `save_row()` derives the counters, the queues and the indexes from its difference, so no caller
  maintains them.
- `DicomIntake::submit_instance()` stores all models' requests, refusals and exclusions in one transaction.
- `tests/test_repository.py` checks the order of the layers, and that only `spool` runs SQL.

## What replaces each estimate

| Deleted | Now | Cost |
|---|---|---|
| A nearly equal picture or an equal time holds another patient's report | The PACS does not confirm that report | It is overdue after an hour, and not held at once. Either way a person drops it |
| The same picture links two requests for a search | A search names other patients' requests with the same study, SOP instance UID or input, and an erasure names the orphaned ones | They are named, and not erased. A copy with new UIDs, another study and other pixels is named only after its recheck |
| A report names the delivered report of a nearly equal picture as its predecessor | Only for the same patient, or for equal pixels | The recheck retracts the former report |
| A move holds both versions under any patient | Only if the PACS cannot distinguish them | None. The right patient's report no longer waits for a person |
| A witness or a long downtime holds all reports | The PACS, and the tombstone below | After a restore that nobody declares, a failure report can follow a delivered one under its UID, if the request also times out |
| Every new report waits during a restore | The PACS. A cancelled image's replay is still held | A replayed history gives each confirmed version a report, as the first one did |

While a PACS keeps an original beside a copy with new UIDs, the original gets its report, beside it.

## What the design study missed

- **The PACS cannot stop every outdated report.** If a correction keeps the UIDs and the patient, or a note reaches a PACS that ignores notes, the
  query still confirms the original. A snapshot that nothing recognises would revive its report, which only the witness had prevented. So such an
  action now leaves the tombstone `OUTDATED_REPORT`, which holds the report in any backup. It needs no message to the servers.
- **An issuer that only one side has** makes another resend key, but the same image for the PACS. With other pixels, both reports would have been
  confirmed. `have_equal_query_keys()` makes it a correction.
- **`max_spool_downtime_s` also starts a canary** for each pair, which no query replaces. The key stays for that alone.
- **The file must have that tombstone before the confirmation.** The first version copied it within a second, and a reviewer's crash and restore
  in that interval sent a withdrawn report. Each such correction now rewrites the file.
- **A move must leave that tombstone too.** Writing the checker of `RandomHistoryTest` showed it.

## Options

| Option | Result |
|---|---|
| Keep the estimates beside the query | They only withhold reports, but cost 115 ms per image at 30,000 undelivered reports without times, and 1.9 s with a cold cache (the design study, Zen 5). A search read every request |
| Make equal study, series and SOP instance UIDs a correction under any patient | Loses the report of a device that reuses all three, without any alert |
| Six top-level modules, as the study proposed | The same isolation as directories with a checked order, for a new namespace in each file |
| Compare the old and the new rules on random sequences before the switch | They differ by design wherever an estimate acted. The new test checks the invariants instead |

The study expected 15,200 lines. The result has about 18,000: the query, the rechecks and the tombstones had added 2,800 since its count, and
[concurrent transactions](concurrent-spool.md) added more.

## Tests

`RandomHistoryTest` runs 70 seeded histories of 48 steps on each database: sends, refused corrections, corrections that nobody sends, notes, drops,
cancellations, erasures, lifts, delayed copies, lost responses, restarts, declared and undeclared restores, and moves. No outdated, dropped or erased
report may be sent, the current one is the last delivered or held, only a restore repeats one, no confirmed request is lost except by a restore, and the counters return to 0.
`TWINFER_TEST_HISTORY_COUNT` sets the number.

Of 240 histories on SQLite, seed 239 failed, through a bug of the checker: it expected a report after a correction whose move an erasure had prevented.
None broke a safety invariant. Without the hold by an `OUTDATED_REPORT` tombstone, seed 8 transmits an outdated report, and the test fails.

## The hold during a restore came back

The first version also deleted `possible_replay`, since the PACS confirms each report. A review showed what that misses: a replayed image, followed by its lateral
correction or a rejection note for the same patient. The PACS confirms the image throughout, so its withdrawn score was stored. The hold is an exact rule, and applies again
once a restore is declared or the watermark shows lost events. A mere copy of the spool may be complete, and holding there would stop the reports of every moved directory.
