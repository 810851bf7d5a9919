# Committing batches and weight masks between the two servers

## Problem

No masked byte may leave a server before both ledgers hold the bundle or mask, and each one-way trip spent on that adds
15 ms to every scan. The state machines must also survive a crash at any step.

## Options for admission

Trips are counted from the arrival of both shares to the leader's first frame. Only the chosen design was built; the
other counts are arithmetic.

| Option | Trips | Why not |
|---|---|---|
| Announce, propose, accept, start | 4 | The follower already knows at its own sync that both ledgers hold the record |
| **Announce, propose, accept; the follower starts at its sync** | **3** | Chosen |
| Propose without the announcement | 2 | A share that reaches only the leader would consume a bundle of about 85 MB and two syncs, so a client could drain the pool for free. It also needs a rejection path |
| Record bundles when they enter the pool, and match attempts later | 2, no sync | The ledger would no longer say which attempt consumed a bundle |

`AdmissionTest.AcceptanceTakesThreeOneWayTrips` holds the leader's acceptance between 45 and 51 ms on a simulated link
of 15 ms each way with syncs of 2 ms.

## The follower never rejects

The first sketch let the follower expire a share on its own timer. A proposal can cross that expiry, and the leader has
by then synced a record that the follower cannot run. That needs a rejection, a gap in the record sequence and a way to
cancel a batch. Instead the follower keeps an announced share, even after it has refused the client, until the leader
proposes or releases it. A proposal that crosses a cancellation wastes one bundle. Likewise the leader asks the follower
to load a version before it proposes a mask, which pins the version against a retirement. So every proposal that the
follower cannot accept is a protocol violation, and both ledgers hold prefixes of one sequence per session. Catch-up
needs only a record count per session.

## Smaller decisions

- Masks and batches use one `RecordLog`, so there is one place where "both have recorded it" is decided.
- An `Attempt` answers in its destructor if nothing else has. Ending a session is destroying it; no list of things to
  fail can be incomplete.
- A failed ledger write is retried in place, and the session ends only after `session_timeout_s`. Ending at once would
  fail the running scans, which need no disk. No handshake starts while the ledger is unhealthy, or each would queue one
  more read behind the stalled write.
- Readiness travels in the heartbeats. In a one-way partition the server that still hears its partner learns from them
  that it is not heard.
- Data connections have their own keep-alives, since heartbeats on the control connection say nothing about them.

## A session's events and checks

As of `8d5ae15f`.

| Event | Effect |
|---|---|
| Partner silent for `partner_silence_timeout_s` | Not ready. The leader refuses unmatched attempts, clients are told, running scans wait |
| Ledger write fails, or takes more than 1 s | Not ready. The write is retried every 250 ms |
| Either of these lasts `session_timeout_s` | The session ends |
| A connection closes, or a message breaks the protocol | The session ends |
| The partner fails an OT check | The session ends. After [three failures](../docs/guides/operations/failures.md#clear-failed-checks), no new one starts |
| A data connection is silent for 2 session timeouts, or running scans make no progress for 6 | The session ends |
| The session ends | Accepted attempts fail and the others are refused. The leader dials again after 50 ms to 1 s, with jitter |
| SIGTERM | Not ready. The process exits once both servers have answered their accepted attempts, or after `drain_timeout_s`. If a thread is still blocked 4 s later, or 0.5 s after a second signal, it exits with status 1 |

| When | Check |
|---|---|
| A share is loaded | Its SHA-256 matches the version id |
| A weight mask is opened, and its digests are written | The loaded share has its checksum, and both servers have the same SHA-256 digest of `F` |
| A bundle is generated | The dealer's or the server's expanded weight mask has its checksum, and so have the dealer's tensors or the generator's arrays |
| A dealer's chunk arrives, or a scan starts | The chunk or the input share has the checksum that its sender computed |
| A task has consumed a message | The message has the checksum that the partner's task computed |
| A tensor or a gate's state is last used | It has the checksum of the values as they were written |
| A scan's range sum joins its output share | It matches a complemented copy that got the same updates |
| A batch is complete | The prepared weights and the biases have their checksums, and each chunk of its bundles had, after its last use, that of its arrival or of the values that the pair's jobs stored |
| An output share is sent, and again at the client | It has its checksum |
