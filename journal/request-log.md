# Accounting for confirmed requests across a restore

**Problem.** A restored spool knows nothing of what came after its backup. A confirmed request answered 404, as if it had never existed, and one that
was pending in the backup could get another outcome than the one that its client had seen.

**Decision.** Each gateway has a SQLite file beside its tombstone file, with the id, state and time of every request that it has confirmed. An acceptance
is synced before its confirmation, and an outcome before an HTTP response shows it. The dispatcher adds outcomes without waiting. At each start, and after each
restore that a running gateway sees, it compares the log with the spool:

| The log | The spool | Result |
|---|---|---|
| Any state | Absent, and neither expired nor erased | 410, and an entry in `/v1/requests/lost` |
| Failed | Pending | It fails again |
| Succeeded | Pending | It is evaluated again, with the same bits. If that fails, it answers 410, and its failure report is held |

A restore loses the newest events, so the comparison goes backwards and ends at the first 256 entries that the spool has whole. An ordinary start reads one batch.

## Options that lost

- **`failed` for a lost pending request.** With two gateways, one logs the acceptance and the other the success, and either may start first. So a lost
  request is never said to have failed. 410 is as explicit, and names the last known state.
- **The results in the log.** That is a second spool, with patient data that an erasure must reach.
- **Event numbers or the spool's clock instead of times.** A restore rewinds both, and a move changes their origin. An entry has its own expiry time instead, so that
  a raised retention reports no expired request as lost.
- **Marking the spool as restored when the log shows a loss.** The log is absent in the case that matters, a snapshot of the whole machine. The PACS's evidence covers both.
- **An append-only file of our own.** It needs torn-write handling, segments and a backward reader, which SQLite has.

## Cost and limits

One more sync before each confirmation, shared by concurrent ones. A gateway whose tombstone volume fails or stalls is unready and refuses scans. The log covers
`result_retention_hours` of wall time. It is lost with its volume, and an outcome that only a report has shown can miss it in a crash within one sync.
