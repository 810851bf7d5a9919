# Generation as jobs of the engine

## Problem

Without dealers, a pair spends about 1.1 core-seconds and 20 MB each way per ResNet-18 bundle, on the cores and the link
that its scans use. A scan has 86 flights, so each millisecond of queueing costs it 86 ms. The generation also has safety
rules of its own: OTs in one order at both servers, no use before their check, and a limit on failed checks.

## Directed messages

The dealer-free gates send different sizes in the two directions. A stage now has a size per *role*, and each role has a
tile graph with the same tasks in the same order.

| Option | Flights | One scan |
|---|---|---|
| Symmetric messages (a prototype's, simulated) | 102 | 1.70 s |
| Directed messages (the same) | 81 | 1.48 s |

Credits are per direction, with the live bytes counted over the common task order. `JobTest` runs 100 random jobs at the
smallest window with reordered frames, and shows that a window one grant smaller deadlocks.

## The job interface

| Option | Outcome |
|---|---|
| The plan's `Stage`, with units of equal size and range dependencies, as the design proposed | Not built. The lattice jobs would have needed one stage per task, about 6,000 per mask, and the OT jobs stages that only one role runs |
| A plain list of tasks, each with its dependencies and a size per role | Chosen. The five jobs needed no extension of it. A ResNet-18 mask has 3,250 tasks and its triples 420 |
| A scheduler and connections of their own | Not built: credits, pacing and the frame checks would exist twice |

A frame for an unknown flow ends the session, and frames overtake control messages. So each party sends a ready frame, and
runs no task before it has the partner's. That costs half a round trip per job.

Job tasks have the executor's last priority, and a limit of their own on queued tasks. With the scans' limit, a scan's task
that is not yet urgent would have waited behind queued job tasks. Job tasks also do not count as congestion.

### Due times at the follower

Only the leader knows how urgently the pool needs a bundle.

1. First version: the follower sends whenever the leader has sent a larger fraction of its bytes, as it does for `F`. We
   dropped it before measuring. With unequal frames each party overtakes the other by one frame, and a small frame that the
   leader waits for, such as a check's answer, stays paced at the follower.
2. A control message per change. It would have needed the follower's source to know the due times of jobs that have not
   started.
3. Chosen: an empty frame with the remaining time, when a job starts and whenever its due time moves. A job's due time is
   the earlier of the two parties'.

## The source

One `BundleSource` per session hides the mode from the pool, the follower and the record log.

- **Roles.** The two roles store 118 and 103 MB and send 40.8 and 35.8 MB online. The source offers two suppliers, one for
  each assignment, with one order each, so the rule that balances a dealer's corrections also alternates the roles.
- **One OT base.** The design allowed a base per concurrent bundle. A pad job pipelines its own iterations, and took
  0.40 s for 98M OTs on 4 workers at 30 ms. That allows about 2 ResNet-18 bundles per second, which is also the link's limit.
- **No cancellation.** An iteration consumes its base, and both servers must run the same jobs. The pool therefore neither
  drops nor times out an incomplete order in this mode. A stalled job ends the session through the progress check. We
  considered handing the reservation to the source until a dropped job ends; not dropping is simpler and frees the memory
  at the same time.
- **Orders wait for the digests.** Otherwise a new version's first orders would hold both suppliers, and the OT base, for
  the seconds that its digests take.
- **A mask is due when the earlier masks run out.** With the bundles' due time, its 163 MB would have left unpaced.
  A version that is neither active nor requested is always refilled slowly.
- **Failed checks** are files in a directory, because deleting them needs no command and works while the server runs. No
  session starts while a failure is not durable. The partner learns the outcome from the silence that follows, so ending
  the session only after the write would hide nothing.

## What failed

The first real session never became ready. The progress check counted jobs as work, and its clock started at the epoch, so
every session ended in its first update. The engine's tests could not see that; the simulator had no such mode yet.

## What the wire check can and cannot show

The simulator hashes every aligned 16 bytes of every job message, over all sessions of a run, and requires each job to run
once per server and in one session. It crashes a server or the pair at each of 3,506 steps from a session's start to a
batch's end. Mutants with a constant bootstrap nonce, constant tree roots, a constant tile secret, guard bits before the
check, an uncounted check and a count that a restart forgets all fail it.

A reused OT base with fresh roots, and a reused `u` under new public polynomials, repeat no byte. Move-only types exclude
the first, and the mutants of `tests/generation_mutants/` cover both.

## The order of the jobs

As of `8d5ae15f`.

| When | Job | Waits for |
|---|---|---|
| A session starts | OT bootstrap | Nothing. The pair is ready after it |
| Both ledgers hold a weight mask | Digests, beside `F`, unless an earlier mask's serve it | Nothing |
| The leader orders a bundle | Pads | The previous bundle's segments, but not their check |
| | Triples | The mask's digests |
| | Guard bits, and the triples from OTs | The bundle's checked pads and its triples |

The leader may order the triples [long before the rest](../docs/internals/sessions.md#bundle-pool). Jobs run in the order of their due times, and guard bits first.

The leader keeps as many orders open for each role, since the roles send and store different amounts: one, and one more per 3 workers of the
server with fewer, up to 8. The further ones wait while the open bundles take 96 MiB per worker. An order reserves
the bundle and its working memory on both servers, and always runs to its end. Generation needs no ledger record: it uses
only fresh randomness, and a bundle is recorded when a scan takes it, as with dealers.

Versions get their first weight mask and bundle one at a time, and those with waiting clients go first. So a session's first
result does not wait for the other versions.

### In the engine

- Each party sends a ready frame when it starts a job, and runs no task before it has the partner's. So no message arrives
  for an unknown job.
- A task may wait for a *milestone*, a task of the previous job of its kind at the same server. So such jobs overlap.
- Job tasks have the executor's last priority and take about 1 ms, so a scan waits at most for the ones that are running.
  While a scan runs, only overdue jobs take the last worker.
- Job messages are background traffic. Jobs go in the order of their due times, and each party tells the other its own.
  Two exceptions keep both the cores and the link busy: the workers first take a task that writes or consumes a message of
  16 KiB or more, unless its job is bound by the cores, and the link first takes a smaller message.
- A job cannot be cancelled. A task's error stops the engine before that task's message leaves, and ends the session.

### Background traffic

Workers and link take urgent nodes first, then the others; within each class, the batch with the lowest priority value.
A node is urgent when its scan needs it within 3 flights. A weight mask inherits the priority of its batches, and
weight masks with a ready node get at least 1/8 of the tasks and of the foreground bytes.

A weight mask that no scan waits for is *background* traffic, like the dealers' corrections. Both would delay every
flight of the running scans if they filled the network's queues.

- A background frame leaves only while the link is otherwise idle. A mask becomes foreground traffic when
  its scan starts.
- The leader gives each incomplete bundle and mask a due time: half of the time in which the demand would drain the pool
  to half of its target, and at most 3 s. Due times only move earlier. A bundle is paced at 200 Mbit/s or more; if it
  needs more than 600 Mbit/s, nothing is paced.
- The engine and the dealers send one transfer after the other, at the lowest rate that meets every due time. The
  follower sends F at least as fast as it receives the leader's.

## Details as of 0.4.0

| Job | Runs | Makes |
|---|---|---|
| `OtBootstrapJob` | Once per session, before the pair is ready | A *base* of correlated OTs |
| `DigestJob` | Once per weight mask, or per version with short fractions | The *digests*, which encode each server's mask or weights |
| `PadJob` | Per bundle, or per part of a preemptible one | Its OTs |
| `TripleJob` | Per bundle, possibly long before the rest | Its triples |
| `GuardBitJob` | Per bundle, after its OTs are checked | The guard bits that no gate takes, and the triples from OTs |
