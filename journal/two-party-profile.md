# Where a scan's time goes without dealers

The targets for ResNet-18 are 1.7 s per scan, and 1.5 core-s per server on Zen 5 and 2.6 on Zen 3. The first is met. **Both
CPU targets are missed in every run below.** No idle Zen 5 was available.

## Latency

From both servers' traces of one scan of 1.61 s, with 83 flights through the shaper. The split is approximate.

| Part | s |
|---|---|
| Flights of 15 ms | 1.245 |
| Messages that wait for the link or cross it, mostly up to `layer1` | 0.235 |
| The shaper, wake-ups and gates: 0.6 ms per flight | 0.05 |
| Convolutions | 0.02 |
| The client, the proposal and two ledger syncs | 0.06 |

[Tiles sized by bytes](pipeline-scheduler.md#tiles-sized-by-bytes) shorten the second row.

## CPU time on Zen 5

`perf record -e cpu-clock` of a leader with 3 cores, over 16 verified scans. Other work kept the machine at a load average of
about 80. One run each, in ms per scan:

| | e0e9441 | b560478 | b560478, AVX2 |
|---|---|---|---|
| LPN code, check and pad hash | 1,325 | 1,551 | 1,588 |
| Trees | 139 | 139 | 271 |
| Storing pads | 88 | 58 | 77 |
| Triples | 240 | 248 | 393 |
| Gates and convolutions | 92 | 109 | 142 |
| Kernel | 155 | 175 | 206 |
| TLS and hashes | 57 | 83 | 86 |
| Copies and wiping | 38 | 65 | 58 |
| Loop, `malloc` and the rest | 125 | 153 | 169 |
| **Total** | **2,259** | **2,582** | **2,989** |

At lower loads the first row was 1,498 before [`ferret_b12`](ot-kernels.md), and 1,150 and 1,287 with it. So that set saves
time only while neighbours leave its table in the cache. Here the row is the same with half the vector width: it waits for
memory. Its 119M OTs read 19 GB in random lines. Their arithmetic alone, trees included, would take 0.42 s, and 0.66 s with
the table in L3, which would put the total near 1.5.

## Zen 3

A 32-core VM that ran nothing else, with `small_lpn_table`. Runs of 20 to 25 s, with every result verified. All rows were
overloaded: the pools emptied and scans were refused, so each misses its p99.

| | Offered; served, scans/s | Core-s per scan | Idle cores; idle link |
|---|---|---|---|
| One pair, beside another one (one run) | 1.4; 1.13 | 4.15 | 5%; 62% |
| 10 Gbit/s and 12 cores (three runs) | 7.0; 3.2 to 3.3 | 2.9 to 3.1 | 18%; 84% |
| Four pairs (three runs) | 7.8; 2.1 to 2.2 | 6.6 to 7.8 | 7%; 79% |

One idle scan took 1.52 s. With four pairs, the LPN kernel had 65 to 72% of all samples. Eight servers there
[exhaust the memory's bandwidth](ot-kernels.md#zen-3), and in that kernel benchmark the former 8 MiB table is a quarter faster
still. The other two runs of the first row, all runs of the fine-tuned model, and all of `two-party-baseline` exceeded the 75 s
that we allowed them. So there is no comparison with the baseline.

## The order of jobs

On separate 4-core machines, a saturated pair of e0e9441 filled neither its link nor its cores. By due time alone, an order
computes its pads (most of the CPU time, 3 MB) before it writes its triples (40 ms, 10 MB), and the next pads' frames then queue
behind those 10 MB.

| Change | Evidence |
|---|---|
| Workers first take tasks with large messages, and the link small messages. Jobs that are not overdue leave one core to scans | No gain shown locally: 29, 29 and 35 results against 31, 32 and 30 in alternating runs, in which the cores were the limit. `WorkersPreferLargeMessagesAndTheLinkPrefersSmallOnes` |
| Tasks that consume large messages also go first | A trace showed the triples' last messages waiting for credits until the pads were done. Not timed |
| A free worker polls beside job tasks | Not timed. `AFreeWorkerPollsBesideABackgroundTask` |
| Four orders instead of two | 38 results against 40 in one such run, and 170 MB more. Not kept |
| Starting the next pad job before the check has ended | Not built. A job of one iteration waits 60 ms for flights, which triples fill on 4 cores. It may explain the idle 18% of 12 cores |

In traces of four saturated leaders of 2db2398 on separate machines, a received tile waited 0.4 to 0.5 ms for a core on
average, and a written one 1.0 to 2.4 ms for the link. So running job tasks are the smaller part of a scan's lag.
