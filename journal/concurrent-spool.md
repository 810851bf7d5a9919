# Concurrent transactions on a shared spool, and one decoding per image

## Problem

The design study measured these limits, on 8 shared Zen 5 cores:

- Every transaction took one advisory lock, also a read, and an image needed 11 to 13 round trips under it. At 1.5 ms from the database, one
  gateway delivered 43 images/s and three 36.
- Every transaction rewrote the one row of `spool`. Beside an open snapshot, the median from C-STORE to report rose from 47 to 268 or 766 ms in 6 minutes.
- Each model decoded the file again: 195 ms of CPU time per 3000x2500 image with one model, and 786 to 907 ms with five.
- Results and unfinished work shared one limit, which was full on day 6 at 200,000 requests a day.
- A search read every request, and a SQLite erasure the whole file: 178 and 266 ms at 30,000 requests, against 7 and 35 ms at 1,000.

## Decision

| Transaction | Lock | Used for |
|---|---|---|
| Exclusive | The advisory lock | Erasures, notes, releases, restores, moves, and one maintenance step per gateway and second |
| Concurrent | That lock in shared mode, an advisory lock per instance and study, and the `requests` rows that it changes | Acceptance, claims, outcomes, deliveries, rechecks, expiry |
| Snapshot | None | Reads |

A gateway has a pool of 8 connections for the last two. SQLite keeps its group commit, and runs the same code with every transaction exclusive.

- **No deadlock.** A transaction takes its advisory locks in ascending order, then its rows in one ascending batch, and afterwards only claims
  with `SKIP LOCKED`. It reads a row in a later statement than its lock, and checks a claim's condition again.
- **No hot row.** A concurrent transaction appends its changes to `counter_changes` and `queues`. The next exclusive one sums them. Both tables are
  keyed by a revision, so a query never meets the rows of an earlier second.
- **An event number is the count that a transaction has seen, plus one.** Concurrent transactions may share one. That suffices for the order of
  delayed messages, since an event with a lower number began before the receipt. The watermark stays a true count.
- **A lower bound for each queue and lane** lets a claim skip the dead index entries that a snapshot keeps.
- **A read still commits a record in the log,** with `pg_logical_emit_message`. A commit whose wait for the standby was cancelled is visible to
  others, so without that a read could show a result that a promotion then loses.
- A concurrent transaction that finds a restore, new tombstones or an overdue lease runs as an exclusive one. So those rules exist once.
- A watched request is polled by its id four times a second, in place of a cursor over all outcomes.

## Options that lost

| Option | Why |
|---|---|
| Event numbers from a sequence, as the study proposed | A sequence is logged 32 values ahead, so a restore that loses fewer events passes the watermark. Its order is not that of the commits either |
| The clock as the event number | Another gateway's clock passes a lost event within seconds |
| One counter row per connection | An open snapshot keeps every version of it, and each lookup walks them |
| Group commit with locks per instance | A group takes its locks in the order of arrival, and its members' round trips are serial |
| A key per request, whose deletion erases it, as the study proposed | SQLite leaves stale copies of a key's cell too. `StaleCellEraser` instead tracks the written pages from the log, and zeroes 4 MiB of them each second |
| Failing expired requests only in the periodic exchange | It delayed a timeout by up to 250 ms, which two tests forbid |

## CPU time per image

`FileDecoder` decodes a file once for all models with equal preprocessing. With five models, the profile then showed JPEG-LS at 29% of the gateway's
time and the tint at 12%. So the sender decodes equal previews once, and the tint works on one plane per colour, which the compiler vectorises.

| Five models, 3000x2500, reports and overlays, SQLite, C-STORE | CPU time per image | Outside the decoders |
|---|---|---|
| One decoding | 357 ms | 265 ms |
| Also the preview cache and the planes | 265 ms | 177 ms |

Each is one run of 10 s on 2 loaded cores of Intel family 6, so the second row's two changes are not separated.

## What remains

- [The CPU time of a large image](gateway-image-cost.md) continues with the decoder.
- Each model stores its own copy of the preview.
- Under a snapshot, the indexes of deadlines, retention and deferred reports still collect dead entries. Only concurrent transactions read those, and
  the deadlines matter only once the snapshot is older than a request's timeout.
