# Deterministic simulation, mutants and fuzzing

## Problem

The server, the client and the dealer were written in one pass and had only unit tests, each with one fault at a time.
The promises must hold under any combination of faults, and a failure must be reproducible.

## Design

The production objects run unchanged on one thread. Each simulated process has its own loop, executors, randomness and
network, which die with it.

| Question | Chosen | Rejected |
|---|---|---|
| Where the checker sees messages | In a decorator of each process's network, at the send call | The network's observer runs at delivery. A frame that leaves before the sync and arrives after it would pass |
| What "both ledgers hold it" means | Each server has synced the record at some time | The current disk contents: an old disk is a legal fault after the send |
| Single use | Ids, and a hash of every random string of 16 bytes or more. A quarter of the scans are equal | Ids alone miss a dealer that gives two ids the same seeds; the `reused_bundle` mutant does that |
| Memory | The linker wraps the two allocation functions of `SecretArray`, and charges the running process | The leader's own reservations cannot show their omissions. Replacing `operator new` would hide errors from ASan |
| Removing a protection | CMake copies one source with one replacement, and links it before the library | `#ifdef` leaves insecure branches in the product's sources. The cost: an edit to a mutated line fails `build_mutants` until the pattern is updated |
| Cost of a seed | Tiny models, about 21 requests, and a run ends as soon as it has recovered: 25 ms of one core | A fixed simulated duration spends most of its time in idle timers |

Random times rarely hit the few milliseconds between a sync and a send. So each fault has requests just before it and
starts after a random number of the server's tasks, and a written test crashes after *every* task of two scans: 4,472
crash points when it was written, with 3,060 failed attempts and no violation.

## Defects

| Found by | Defect | Fix | Regression |
|---|---|---|---|
| Reading | A hospital could make a server allocate 16 MiB on each of 64 connections, outside the memory limit | The transport asks for a reservation before it allocates a payload. Without one it delivers the header and discards the rest | `ReceiveBudgetTest`, `APayloadWithoutAReservationIsDiscarded` |
| Reading | An oversized message closed the socket without a cause, and with it the gateway's other scans | Up to 16 MiB only the attempt is refused. Beyond, the connection gets the cause | `OversizedShareIsRefusedAndItsConnectionKeepsServing`, `TheSenderOfAnOversizedMessageGetsTheLastAnswer` |
| Reading | Unread responses were limited to 16 MiB for each connection, so 1 GiB for each hospital | 4 MiB for each hospital | `HospitalThatReadsNothingLosesAConnection` |
| Reading | The model store took 2 GiB of share files whatever the memory limit, and prepares all of them in memory | A sixth of the limit | None of its own |
| A written scenario | Scans that ran across a pause of 4 s counted as slow. The limit on running scans fell from 12 to 5 just as the backlog arrived | The limiter ignores batches that overlap a time in which the pair was not ready | `PauseDoesNotLowerTheRunningScanLimit` |
| Seed 9385 of 30,000 | A scan that can never fit in memory waited until its deadline, held a queue slot, and was told "need 1 MiB; the memory limit leaves 1 MiB" | Refused at once, with one decimal | `ScanThatCannotFitInMemoryIsRefusedWithoutWaitingForItsDeadline` |
| Seed 81669 of 100,000 | Attempts that were queued for a version that was retired before the session had loaded it waited until their deadline, up to 600 s. They filled the queue, and the pair served nothing for 10 s | Refused at once | `QueuedAttemptOfARetiredVersionIsRefusedWithoutWaitingForItsDeadline` |
| Real processes | The follower refused an attempt whose proposal was in flight, and then computed on it | Only the leader refuses an announced attempt | A new invariant of every seed |

The simulation had missed the last one in 6,000 seeds, because no invariant said it. With the invariant, 5 of the first
34 seeds failed. The scenarios reach such states easily; the checker is the weak part.

No seed has found a wrong result, a reuse or a lost request. That is less surprising than it looks: nothing survives a
session, so most faults take one path, the session's destructor.

## Wrong guesses, and changes to the test

- **Recovery was first "every client has a result within 10 s".** About 1 seed in 1,000 failed. The first reaction was
  to shorten the links of the deep models, without a diagnosis; that was reverted. The request histories then showed
  pairs that served without a gap, at about 1 scan/s (no interleaving, or one scan at a time), behind a backlog of more
  than 10 s. The check now has two parts: each pair must admit and finish a new scan within 10 s, and each client must
  have a result of the latest version within 30 s. Deep models that run one scan at a time get a link with a tenth of
  the delay. The second bound is looser than the first version's.
- After seed 9385, scenarios with random graphs got twice the memory, since the refusal there is correct.
- The long pause first expected every request to end with the session, after 5 s. Some end after 10 s, when the client
  disconnects the paused server. The test now checks the server at 6 s and the client at 11 s, and the docs state it.
- The first memory mutant removed the check at admission and survived. So did the second, which removed the whole
  account: the limit on running scans kept the peak at 18 MB under a limit of 32 MiB. A test with a limit of 10 MiB
  kills it.

### Independent review of these changes

The check is as strict as the promise, that a *pair* serves within 10 s, but weaker than its first version. The changes
were undone in a scratch build, for seeds 0 to 9,999:

| Undone | Failing seeds | Longest recovery of a pair |
|---|---|---|
| The faster links | 0 | 6.2 s |
| The clients' 30 s, back to 10 s | 0 | 5.4 s |
| Both, and the doubled memory | 6, all on the clients' bound | 6.2 s |

So the pairs' bound depends on none of the changes. All 6 seeds use the residual model, and 5 run one scan at a time,
which fits the backlog as the cause. Either of the first two changes is enough for these seeds, so one could be undone
after a run of 100,000. Two gaps remain: the 10 s start when a seed's *last* fault ends, and a scan of any version counts.

### Independent review of the empty-pool mutant (`da5c0a8`)

**The change made the test weaker.** The mutant had removed only the refusal at the deadline. Once overload shedding also refused
the scenario's requests, it survived, and the commit made it remove both refusals. The scenario and its assertions were unchanged,
but no longer showed that the deadline's refusal works with an empty pool. Shedding does not replace it: it starts after two latency
targets, and exempts long deadlines and hospitals within their share. The tests of a retired version and of a scan that cannot
fit in memory still failed on the original mutant, but they cover the version check in the same function, not the deadline.

`DeadlineRefusesWithoutOverloadShedding` runs the same load and assertions with a latency target of 60 s, so shedding never
starts. It passes on the product, and the original mutant, which is back, violates "fail closed" in it at both mask settings. The
wider mutant stays as `no_refusal`.

## The long run

100,000 seeds took 45 core-minutes: 230,494 faults, 2,168,205 requests, 1,608,668 exact results and 46.7 million frames.
Recovery took 0.3 s in the median and 1.6 s at p99. One seed failed, 81669 above. A second run, after its fix and after
the changes that release memory as scans advance, had no violation.

## Fuzzing the messages

Messages hold random 16-byte ids, so bytes from a fuzzer would almost never pass the first look-up. The five message
targets instead run a whole simulated pair, and the input is a list of edits to the messages in transit. That is slow,
and every execution reaches the state machines. The model file's target appends the checksum for the same reason.

The first runs, of 15 to 25 s for each target on a busy machine, found no defect. The message targets made only about
200 executions each, so that says little about them. One heap overflow in the gates' interpreter came from object files
that were compiled across an update of the sources, and went away with a rebuild.

## A longer fuzz run

At 100 s per target instead of 20, the version description's target found that `activation_bits = 0` passed validation
and aborted in the gate's constructor. A vendor's file could thus have stopped a server or a dealer. Validation now
refuses it. The message targets still reach only about 15 inputs per second.

## Seeds with an oversized model

A seed whose model exceeds the memory limit skips its rollout or its load, and the servers' own check decides that. An independent reviewer (a model)
noticed that servers which refuse many models would therefore pass. `simulate` now fails if about 2% of its seeds have such a model. 18 of the first 2,000 do,
and CI allows no more. Excusing only random models failed: without dealers, the residual model also exceeds a limit of 2 MiB.

## What the simulation covers

As of `8d5ae15f`.

`tests/simulation` runs the production servers, dealers, clients and publisher in one thread, on a seeded clock, network
and disk. Odd seeds have no dealers, and even seeds have 1 to 3. A seed also selects
1 to 3 pairs, the model, `scans_per_weight_mask` (1, 2, 3, 9 or 4096), the overlaps, the limits,
the links' delay and jitter, an activation under load, and up to 6 faults of up to 13 s:

| Target | Faults |
|---|---|
| Server | Pause; stalled workers; drain; crash of one or both after a random number of steps |
| Disk | Lost unsynced writes; an old or empty disk; a full disk; failing syncs; a stall |
| Network | One-way partition; isolation; connection reset; reordering between connections |
| Dealer | Crash of one or all; pause; partition from one server; a supply limit |
| Client | Pause; partition; overload; malformed, unmatched and wrong-role requests |

After the recovery, 5% of the seeds restart the servers with unequal memory limits, timeouts and workers. They activate up to two more
models, publish inactive versions, with small limits until one is refused, and flood the first model. A drawn model that cannot fit must be refused.

`simulated_register_test` runs concurrent, suspended and killed vendor commands, with power losses, single and simultaneous losses of disks, revocations and new pairs.
It checks the order of changes, and that one surviving pair serves.

### Failures that need scale

Each has a written scenario in `tests/simulation`. CTest runs it again on a *mutant*: a test executable in which one
product source is replaced by a copy without one protection. The mutant must violate the promise. The product has no
switch for this.

| Failure | Scenario | Removed protections |
|---|---|---|
| The pool empties | 20 scans/s against a supply of 10: the excess waits and is refused, and no bundle is wasted. A dealer reaches only one server | Refusal at the deadline; the partner's acknowledgement of a bundle; the bundle timeout |
| A partner pauses with at least 200 tiles in flight | After 3 s the session resumes, with a peak memory of at most 1.25 times the fault-free one. After 20 s it has ended and its memory is free | The silence check; the session timeout; the memory account; matching by tile index |
| Generation crashes, deviates or falls behind | A crash in every step of generation; a changed OT message; three times the supply, in flat memory (`crash_test.cc`, `generation_test.cc`) | Fresh secrets; the wait for the OT checks; the count of failed checks |
| A crash in the middle of a batch | A crash after every step of two scans, of either server or both, with each kind of disk loss | The wait for the sync; the catch-up; a fresh mask seed |

Further mutants plant a bug that the checker must find: a reused bundle, share, OT secret or lattice secret, an unchecked OT,
a forgotten failed check, a share in the clear, a swapped result, a dropped request, mixed versions, an outdated activation,
and six bugs of the register: half suffices, an accepted value is not adopted, a promise is not synced, a first attempt or a retry
overtakes a later command, and restarted servers vouch for each other.
`tests/generation_mutants` does the same for the unit tests of generation.
