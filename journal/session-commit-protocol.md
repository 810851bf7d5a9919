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
