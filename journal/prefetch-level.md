# The LPN table's prefetches on Zen 4

## Problem

Four pairs on separate Zen 4 machines with 4 cores [could not hold 1.78 scans/s each](falling-pools.md). A scan cost 1.53 core-s per server. On one leader the
LPN code's loop had 43% of the machine, and its follower did the same work in 55% of the leader's CPU time.

## Evidence

A profile of a saturated leader on a loaded 32-core Zen 4 (family 25, model 17), with the AVX2 kernels and the 4 MiB table, in percent:

| LPN code | Trees | Pad hash | Matrix | Kernel | libc | OpenSSL | Gates | Checksums | The rest, mostly triples and convolutions |
|---|---|---|---|---|---|---|---|---|---|
| 36 | 9.2 | 8.1 | 2.9 | 8.7 | 7.8 | 5.2 | 3.3 | 1.7 | 17 |

Call graphs showed no caller of `memset`, `memmove`, `malloc` or a checksum above 0.6%, and `write` and `read` had 2.9%. So only the first column had headroom.
It took 6.3 ns per OT, where a loop of the same loads alone took 3.3.

The instructions' samples showed where. The loads of the six taps that the hash had prefetched took 12% of the loop each, and those of the other four 3%. The prefetches were in the
object code, so the processor seems to drop `prefetcht0` when they come in bursts. The VM has no performance counters that would confirm that.

## Options

Each variant of `kernels.cc` was a shared library, and one process ran them in a shuffled order, a segment of each side at a time. The cells are medians of 100 ratios to the former
kernel, on one core of that machine at a load average of about 90. The former kernel took 9.8 ns per OT in the first column and 16.3 in the second; a copy of it had ratios of 0.98 and 1.00.

| Taps prefetched in the hash; in the LPN code | Into | AVX2, 4 MiB | AVX-512, 8 MiB |
|---|---|---|---|
| 0; 10 | L1 | 1.03 | 1.09 |
| 0; 10, and 8 rows ahead instead of 16 | L1 | 1.02 | 1.05 |
| 3; 7 | L1 | 0.94 | 0.97 |
| 6; 4 | Non-temporal; L1 | 1.09 | 1.11 |
| 6; 4 | L2; L1 | 0.79 | 0.64 |
| **6; 4** | **L2** | **0.73** | **0.51** |
| 10; 0 | L2 | 0.73 | 0.52 |
| 0; 10 | L2 | 0.74 | 0.46 |
| 6; 4, in steps of 32 rows | L2 | 0.70 | 0.46 |

A second run gave 0.79 and 0.50 for the bold row, and 0.49 with AVX-512 and 16 MiB. The last two rows would need a second loop order beside the one that Zen 3 prefers.

Prefetches into L2 had lost on [Zen 3](ot-roofline.md) and on [Zen 5](where-a-pairs-time-goes.md), so no one level is right.

| Choice of the level | Outcome |
|---|---|
| By the processor's model | Not built. It is a guess for every processor that we have not measured, and Zen 3 and Zen 4 share a family |
| A timing at the server's start | Not built. An idle host [misled the choice of the table](lpn-set-choice.md#a-fixed-rule-replaced-the-timing) |
| **Each thread runs 2 of 512 groups at the other level, and follows the recent majority of comparisons** | Chosen. It costs 0.4% where the other level takes twice as long |

The levels give the same bits, so the two servers need no agreement. The kernels take a constant time, so the choice depends on no secret.

## The change's own gain

One saturated pair with 2 cores per server, AVX-512 and the 8 MiB table, on that Zen 4 at a load average of about 130. `6846efb1` alternated with a commit that has this change and no other of generation, in runs of 27 s.
Other work took a varying part of the cores, so only the CPU times compare, and a window held only 5 to 17 scans.

| | Core-s per server and scan | Scans/s |
|---|---|---|
| Before | 3.15, 3.53, 2.92 | 0.31, 0.39, 0.48 |
| After | 1.68, 1.78, 1.83 | 0.52, 0.94, 0.83 |

On separate Zen 5 machines the threads chose L1, and a scan took 0.93 core-s. **No Zen 3 or Intel processor has run the selector.**

## What failed

| Attempt | Result |
|---|---|
| A prefetch distance of 3 to 8 rows, so that a load finds its prefetch's entry in the first-level TLB | 10 to 20% slower. One line in each page of 4 MiB did cost more than the same lines side by side, so the host's pages seem to be small |
| A paced message ends with a full TCP segment, so that a tunnel with an MTU of 60,000 gets no short packet after each frame (the commit "End a paced message with a full segment") | 1,414 data segments per 52 MB instead of 1,773, but more bare acknowledgements: 2,268 packets against 2,220, in one run each. Reverted |
| A longer scheduler slice for generation, or `sched_yield()` at its yield points, so that a tunnel's process preempts it at once | A process that wakes beside a busy one waited 20 to 57 µs on average in every variant, and 26 to 35 without any (Linux 7.3). Not built |

The bytes per scan are unchanged. They are the gates' and the OTs' messages, and the pad jobs have no unused rows beyond the 7% that refill the 4 MiB table.
