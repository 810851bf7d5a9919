# Checking the promises on real processes

## Seeing a reuse on the wire

A ledger lists identifiers, so it cannot show two identifiers with the same contents, or a use that nobody recorded.

| Option | Verdict |
|---|---|
| Hooks in the server | Would ship in the product, and trust the code under test |
| Hash whole payloads at a tap | Finds only a mask that covers the same value twice, and every request has its own input |
| Add both parties' payloads and test the differences | Needs every gate's packing |
| **One image for all requests, and a hash of each payload's middle 64 bytes** | Chosen |

The requests differ in their first 32 pixels. With a reused bundle the opened input is then equal almost everywhere, and
so is each party's next message. `wire_tap --replace-bundle` proves it: the results are right, the audit is clean, and
the checker names exactly the four seeds and four flows. The price is that these runs use one image.

A tap in front of the shaper buffers up to 4 MiB per connection, which would defeat the link's priorities. So a second
shaper limits the rate on its other side. A tap also accepts connections for a dead node and then closes them, so a
server sees a dead dealer flap. Disk faults come from a preloaded library, which needs no privileges and can also stall
a sync.

## Findings

**A refused attempt was computed.** A follower that resumed from a 1.5 s pause found its partner silent, refused a queued
attempt, then read that attempt's proposal and ran it. The result was discarded and a bundle wasted. The follower now only
withdraws an attempt, and the leader's release refuses it.

**An empty disk never recovered,** until servers copied model shares from their operator's other servers.

**A flood delayed the other hospitals.** One pair, 11.25 scans/s from one hospital and 2.25 from the rest (a third of
that with K = 1). Latency of the rest, one run each:

| | p50, default | p99, default | Results/s | p50, K = 1 | p99, K = 1 | Results/s |
|---|---|---|---|---|---|---|
| Round robin alone | 3.71 s | 4.51 s | 6.0 | 4.88 s | 6.77 s | 2.1 |
| The others need no slot, and get priority | 2.99 s | 3.65 s | 6.3 | 3.32 s | 5.68 s | 2.1 |
| And only unloaded batches may lift the target | 2.33 s | 2.85 s | 6.1 | 2.46 s | 4.35 s | 1.8 |

Other changes to the gates and kernels landed between the rows. I expected priority to give the unloaded 1.5 s. It did not,
probably because a saturated link queues below the engine. The second cause was in the limiter: a pair that is overloaded
from its first scan never sees an unloaded latency, and 1.5 times its lowest one was above 3 s. A first unit test on a
saturated simulated link showed only part of the gain, since the admission messages wait on that link too. It was replaced
by one on a long link, which fails without the change.

K = 1 still misses. Its assumed capacity of 1.5 scans/s is too high: without any flood one pair had a p99 of 3.5 to 4.1 s
at 1.05 to 1.35 scans/s. With an assumed capacity of 1, the others' p99 was 3.66 s. With the default mask, p99 was 2.7 s
at 4.05 scans/s and above 3 s from 4.5.

**A pause lowered the limit to 2,** because the interrupted batches counted as slow. The limiter now ignores them.

## Open

- **Memory under overload.** Peaks per 30 s were 1,386, 1,438 and 1,476 MiB during the flood, and 1,771, 1,809 and
  1,741 MiB once all hospitals overloaded the pair. The independent check below found the cause, and [Overload](overload-shedding.md) has the fix.
- **The first 8-pair runs.** I ran both mask settings at once on 32 cores, expecting 20 to be busy. Idle time was 0.7%, and the
  default run served 12 of 21.6 scans/s. The promises held, but its success rate and latencies measure the machine. With
  2 pairs on 8 cores, 968 of 968 requests succeeded, and 5 of the 24 that failed over took more than 5 s (K = 1: 316 of
  318, and 14 of 22). So the 5 s target is in doubt: a scan that fails late starts again behind the other pair's queue.
- **Supply at K = 1.** With 18 pairs on 32 cores, a quarter of the requests were still refused after dealers were added.
  The run averaged 26 busy cores, half of it at half the rate, so the machine was probably the limit.

## What was measured

`supply`, `random`, `pause` and `overload` ran at or just before the commit "Document the handling of a flood, and satisfy
the linters". `recovery` and the capacities ran earlier, before the flood changes. All precede the tuning of TLS, the
queues and the limiter's growth.

With taps, on a heavily shared machine: 8 pairs at K = 1 and 2.4 scans/s, 71 faults, 1,473 requests, 1.6 million
fingerprints and no violation. That run's schedule outlasted its load, so its logs were checked afterwards, without the
ledger copies from the crashes and with the load generator's own comparison of results. The harness now keeps the evidence
in that case.

Repeated after the tuning, with taps and on the same shared machine: 8 pairs at the default K and 7.2 scans/s, 71 faults,
4,369 requests, 4.3 million fingerprints and no violation. 97.3% succeeded, and every pair was ready within 4.9 s.

## The short test on a starved machine

At a load average above 100 on 32 cores, the K = 1 test on 2 shared cores failed in two ways. Its faults outlasted its
55 s of load, so no request could show a pair's recovery; the harness then submitted scans itself in that case (since replaced). And scans
took up to 30 s, so some were refused or used up their 5 attempts, while the test expects all to succeed. That
expectation is unchanged: the test needs 2 cores of its own. The checker found no violation in the runs that reached it.

## The independent check, at protocol version 4

By a model that wrote none of the code, at the commit "Run the shaper's timing tests alone, and only without sanitizers",
on a shared machine with 32 cores. It gave the default figures of `random` and `overload`, and `recovery` at K = 1. The
other figures of `supply` and `random` come from 32 cores, and the rest from 8. `random` at K = 1 was not repeated.

**Two starts of `random` were abandoned,** both with taps. In the first, `nice -n -15` did nothing: each node has its own
session, and the kernel's autogroups share the CPU by session. With the autogroups at -15, the second still served only
about 13 of 21.6 scans/s beside 11 cores of compilers. Its 1.8 million fingerprints (1,810 scans, 15 faults) hold no
repeat. The third had no taps and fewer compilers beside it: 13,017 of 13,017 requests succeeded, with a p99 of 2.45 s
and no violation in 72 faults.

**Slow failovers came from disks, and not from the second pair's queue.** 15 of 181 failovers took 5.8 to 6.9 s. Each was
submitted within 1.5 s after a disk became full or stalled, and so were the 2 slow ones of 7 in `recovery` at K = 1. The
leader had proposed the attempt, so it could not refuse it, and the record could not be synced. The pair reported that it
was unready, but the client left only silent pairs, so it waited 5 s for the session to end. It now also leaves an
unready pair that has not accepted the attempt. With 16 such faults on 8 pairs (`run_schedules`, same rate), 3,320 of
3,320 requests succeeded, and the longest of 47 failovers took 3.37 s. The whole `random` run was not repeated.

**Memory under overload** follows the reservations, so it is no leak. Leader's peaks, during the flood and after it:

| | Pool, bundles | Running scans | Reserved, MiB | Resident, MiB | Results/s |
|---|---|---|---|---|---|
| Default allocator | 21, 31 | 22, 30 | 1,680, 2,450 | 1,784, 2,482 | 6.5 |
| `MALLOC_ARENA_MAX=1` | 20, 34 | 21, 28 | 1,546, 2,501 | 1,472, 2,148 | 6.2 |

The first guess was the allocator, and one arena disproves it. The pool holds 1 s of demand, and `record_demand` counts
every matched attempt. One flooding client soon has no retry tokens, but 39 clients have 32 each, so 13.5 requests/s
count as about 30. The limit on running scans also swings up to 27. The allocator then keeps the peak. Bounding the
pool's demand by the admitted rate is the likely fix; it was not tried. A run at normal priority beside `random` was
starved of CPU (2 results/s), and is left out.

**The resident set can exceed the limit by far.** In `random`, no leader's sampled reservations exceeded 2,064 MiB, but
one reached 4,869 MiB resident. The steps followed the activations. In one sample, 3,008 of 3,500 MiB were in 80 heaps of
glibc's thread arenas, which probably keep what other threads have freed. One arena saved 330 MiB above, at 4% fewer
results in one run. That is too little evidence to change the default, so this stayed open until the
[buffer cache](buffer-cache.md).

**The recovery probe was weaker than the test that it replaced.** Its condition was the same, but a fault after the end
of the load hit an idle cluster and passed, and no check compared the probe's results. It is removed. The short test now
starts more load at the same rate until its faults end, and checks those histories too; it passes with a first trace of
12 s. Later traces have new clients; see [the review](promise-check.md#review-of-the-fault-tests).
Beside `random`, at a lower priority, one
such run failed: the servers found each other silent, and the slow clients never got the expected refusal.

## After the buffer cache and overload shedding

`cut` and `random` ran at `18d0401`, and the other scenarios at `f269751`, on 32 virtual cores. The figures are in
[the entry for release 0.1.0](fault-figures.md). Memory under overload is now flat, and goodput counts only results within 3 s.

- **`random` again measured the machine.** We gave the K = 1 run 15 cores, and it reached a load average of 75; each shaper
  alone took half a core. The default run had all 32 and 24 scans/s, and the host withheld 20% of each. 620 requests were
  retried, against 181 before, because a queued attempt now moves to another pair and counts as a failover. On separate
  machines none of 79 took over 5 s.
- **`cut` passes on quiet cores,** at both settings. It had missed on a loaded machine ([outages](outage-backlog.md)).
- **`pause` exceeded 1.25 once,** at 1.28, after an 8 s pause had ended the session. During that pause the ratio was 1.16.
  The fault-free peak is now only 1.1 GiB. We suspect the cache's freed blocks beside the new session's backlog.
- **`recovery` at K = 1 took 13.2 s** to a result after both servers were killed, although every pair was ready within
  1.5 s. At one scan a second, clients probably preferred the other pair, whose masks were open. We did not confirm it.
- **`recovery` at the default had 5 of 27 failovers above 5 s,** the longest 5.6 s. The one remaining pair then carries 70%
  of its capacity through the taps, and the interrupted scans besides.

## With routing by latency, the new limiter and deferred refills

These runs give the figures in [the entry for release 0.1.0](fault-figures.md). The machine was a Zen 5 whose host withheld 1 to 3% of
the CPU time (9% during `supply` at K = 1), and the shaper needed half of its former CPU time. So not all of the improvement is
the product's. The product code was `67c4116`, except in the tapped default `random` (`2575ab3`) and seed 1 of `overload`, which
precede only a fix for empty HTTP uploads. The default's seed 1 ran twice, with 2.58 and 2.72 s for the other hospitals.
The default `recovery` also ran before the deferred refills, where its longest failover took 4.3 s.

**`random` first ran with taps, and missed 5 s at both settings.** 15 of 18 and 10 of 10 slow retries were submitted between 45
and 53 s, after the activation at 43 s. No pair was down then: queued attempts had moved between pairs, up to four times. We
repeated the activation alone, on 8 cores for each row and with all rows at once:

| 60% of the capacity | Scans above 3 s | Slowest, s |
|---|---|---|
| 2 pairs, with taps | 39 of 141 | 4.6 |
| 2 pairs, without | 0 | 2.6 |
| 3 pairs at K = 1, with taps | 23 of 62 | 8.1 |
| 3 pairs at K = 1, without | 0 | 2.2 |

The tapped pairs sent about 70 MB/s with a full queue. We guessed that the tap's two shapers narrow the link, which was wrong:
one tapped pair alone carries 121 MB/s, against 124. That leaves CPU time, which we did not sample during the burst. We then ran
`random` without taps, as in the earlier rounds, with the same seed and faults. It met every target. The manual has both runs.

The activation still shows a weakness. A new version gets 2 of the pool's 16 slots until it has demand, so its first seconds
have almost no buffer. Giving it the demand of its name, and letting `--activate` wait for the pools, is not built.

**Other seeds of the simulated flood miss 3 s.** We traced the admissions of five such runs. In the two at the default, the
other hospitals' own burst held 10 or 11 of about 15 slots. In the three at K = 1, the flood's first 3 s started up to 15 scans.
The simulator's send queues are not scaled down with its link, which probably exaggerates that case. The real runs met the
target with both seeds.
