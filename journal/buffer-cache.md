# One bounded cache for large buffers

## Problem

A server with 32 workers reached 4,869 MiB resident under a limit of 3,072 MiB ([fault runs](fault-runs.md)). glibc
returns a freed block to the arena that it came from, and shrinks an arena only from its top. Bundles, tensors and masks
are allocated on whichever thread is free, so the resident set tends to the sum of every arena's peak.

## Options

| Option | Verdict |
|---|---|
| `MALLOC_ARENA_MAX=1` | Saved 330 MiB in an earlier run. Every small allocation shares one lock, and nothing bounds the rest |
| jemalloc | Gained no CPU time earlier. It returns pages after a delay, and knows no limit |
| One `mmap` per buffer | Not built. Each use would fault and zero its pages, and holes count against `vm.max_map_count` |
| **Size classes shared by all threads, over `malloc`** | Chosen |

`BufferCache` keeps wiped blocks of 16 KiB and more, in 16 classes per doubling, so a block wastes at most 6%. An evicted
block's pages return to the kernel before the block returns to `malloc`, so an arena keeps only addresses. A node caches
at most a quarter of its limit, evicts while allocated and cached blocks exceed 7/8 of it, and evicts what stayed unused
for 10 to 20 s. Cached blocks are poisoned for AddressSanitizer.

ResNet-18 with 32 workers and a limit of 1,536 MiB; 7 scans/s for 32 s, three versions and six activations; one run each:

| | Highest sampled reservation, MiB | Resident peak of both servers, MiB | 21 s after the load, MiB |
|---|---|---|---|
| Before | 1,383 | 1,911; 1,965 | 1,911; 1,965 |
| With the cache | 1,358 | 1,375; 1,388 | 1,018; 1,017 |
| With the cache, one mask per scan | 1,293 | 1,220; 1,223 | 938; 937 |

Models and masks also became smaller between the rows, so compare each peak with its own reservation.

The cache alone took a server from 0.35 to 0.31 s of CPU time per scan, but the unchanged shaper's time fell as much
between those runs on a busy machine. So no gain is shown. Page faults stay at 500 to 1,900 per scan in a 14 s run, which
includes the growth to the working set; they are 0.3% of a profile.

## A second cause

A run without load showed the reservations themselves at 2,502 MiB under a limit of 2,048 MiB. A published model is
reserved without a check, and surplus bundles were dropped only while attempts waited. So each version published to an
idle pair added to a full account. They are now also dropped while the account exceeds the limit. The limit can still be
exceeded briefly by a model that is being published.

## Huge pages

They took the arithmetic alone from 75 to 54 ms per scan, when page faults were removed too. With the cache,
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1` changed a server's CPU time by -11% to +5% (median -1%) and a dealer's by -11% to
+3% (median -3%), in six side-by-side runs on an idle machine. First touches of huge pages once stalled a thread for
seconds, so they stay off.

## The peak after a pause

`bench/faults/run_scenarios.py pause` measured 1.28 times the fault-free peak after an 8 s pause, against a target of 1.25. We suspected
the ended session's blocks in the cache. That was wrong, as the leader's metrics showed, in MiB:

| | Resident | Allocated | Cached | Other | Running scans; their limit | Pool |
|---|---|---|---|---|---|---|
| Fault-free, at the largest allocation | 1,043 | 909 | 87 | 47 | 11; 13 | 14 |
| 7 s into the new session | 1,140 | 872 | 220 | 48 | 16; 16 | 16 |
| 0.2 s later | 1,147 | 977 | 123 | 47 | 25; 16 | 4 |
| 0.7 s later | 1,382 | 1,228 | 111 | 43 | 22; 16 | 16 |

About twelve scans started at once, most of them above the limit, as expedited scans may. They waited for the link and held
their bundles, which the pool replaced within 0.5 s. The cache then only kept that peak resident into the next pause.

| Option | Fault-free peak; highest peak, MiB | Ratio | Results of 938 |
|---|---|---|---|
| Unchanged, two runs | 1,075; 1,384 and 1,105; 1,411 | 1.29, 1.28 | 857, 865 |
| A smaller cache | Not built: it lowers both peaks alike, which raises the ratio | | |
| Defer orders while running scans hold corrections, down to 8 slots | 970; 1,179 | 1.22 | 857 |
| **The same down to 4 slots**, two runs | 972; 1,018 and 973; 1,086 | 1.05, 1.12 | 849, 860 |
| The same with one weight mask per scan | 1,596; 1,622 | 1.02 | |

A floor of a quarter of the pool delayed the refill of a pool of 4, so the floor is a count. Side by side at 4.8 scans/s
for 40 s, the leader's CPU time per scan was 0.122 and 0.120 s with the deferral, and 0.119 and 0.128 s without. The p99
was 3.27 and 3.17 s against 3.45 and 3.83 s. In the scenario's fault-free minute it was 2.88 and 3.03 s against 2.76 and
2.85 s, in runs that were not side by side.

The deferral costs buffer on a fast link. At 20 scans/s on 10 Gbit/s, the pool's mean fell from 16 to between 9 and 10, and its
lowest sample was 0. The p99 was 1.78 s, against 1.61 s before on another machine.
