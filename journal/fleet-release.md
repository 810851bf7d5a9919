# Release 0.2.0 on separate machines

The question was whether the [scheduling mechanism](scheduling.md) and generation without dealers hold 3 s on real machines.
[Performance](../docs/performance.md) has the method and the final figures. This entry has every run, the misses included.
Unless stated, the machines had 4 Zen 5 cores, the pairs had no dealers, and studies had one to three scans. Counts of attempts
include refused ones, and omit the half of the scans that went through gateways.

## Three rounds

| 16 pairs | e0e9441 | 2db2398 |
|---|---|---|
| Faults every 20 s, a publication and a rollback: p99; slowest, s | 3.43; 5.21, at 7 scans/s | 2.39; 3.08, at 5 scans/s |
| Scans with a second attempt at 12 to 18 scans/s, without a fault | 104 of 1,216 | 10 of 747 |
| 23 scans/s: late or unanswered | 301 of 765 | 10 of 531 |
| A flood: the others' p99, s | 3.03 | 3.26 |

The fleet model had shown none of the first round's three problems:

- **An activation made 18 scans late.** Clients changed to a version for which no pair had a weight mask. Pairs now prepare a version first.
- **Second attempts wasted a sixth of the capacity.** Ordinary scans lag by 0.3 s beside generation, and a new attempt cannot overtake them.
- **Just above the capacity**, each pair refused 4 to 7 attempts per second.

[Another entry](spare-capacity-offers.md) has the remedies. In the second round all of the flood's late scans came in its first 10 s.
We blamed the size of the spare backlog. The cause was a cold pair's estimate of twice its link's rate.

We also guessed wrongly that a saturated pair, at 1.5 scans/s and 79 MB/s, waited for credits or jobs. Reordering the jobs changed
nothing. Its cores were 80 to 90% busy, a quarter of that in the machine's network tunnel.

## 64 pairs

| Commit | Dealers | Load | Exact | p50, s | p99, s | p99.9, s | Slowest, s |
|---|---|---|---|---|---|---|---|
| 9fa2efe | No | 20 scans/s for 90 s, from a cold start | 1,854 of 1,854 | 1.78 | **2.70** | 3.79 | 4.03 |
| 9db4da0 | No | The same for 60 s, after the fault run | 1,267 of 1,267 | 1.75 | **2.41** | 2.65 | 2.66 |
| 9fa2efe | No | 70 scans/s for 75 s | 5,227 of 5,227 | 2.19 | 2.96 | 4.17 | 5.10 |
| 9fa2efe | No | 20 scans/s, 26 faults and a rollout in 520 s | 10,661 of 10,661 | 1.80 | 2.46 | **3.08** | 3.61 |
| 9db4da0 | No | The same arrivals and faults | 10,661 of 10,661 | 1.76 | 2.45 | **3.003** | 4.20 |
| 9fa2efe | 32 | 20 scans/s, 20 faults and a rollout in 400 s | 8,091 of 8,091 | 1.47 | 2.00 | 2.54 | 3.11 |
| 9fa2efe | 32 | 100 scans/s for 45 s | 4,451 of 4,451 | 1.56 | 2.07 | 2.49 | 2.79 |

The targets were a p99 of 2.4 s at 20 scans/s, and a p99.9 of 3 s under faults, which allows 10 late scans. The two runs had 17 and 11.
We do not attribute that difference to the code: two smaller fleets ran beside the first run, perhaps on the same hosts.
At 70 scans/s the mean pool fell from 10.9 to 7.5 of 13, more slowly in each quarter, so that rate is not shown to be sustained.

The hosts were shared. Stolen time was 2 to 138% of a pair's CPU time, and the four pairs with the most had median latencies of 2.0 to 3.5 s,
against 1.78 s for all. A client treats a pair without a recent scan as the fastest, so live scans pay for finding the slow ones.
Estimating an idle pair's speed from its heartbeats might avoid that. It is not built.

## Smaller fleets

| Pairs | Case | Result |
|---|---|---|
| 16, 8 dealers, 5 scans/s | The 50 s after a flood | All 16 pairs served; slowest 2.23 s |
| | ResNet-34 is published | Slowest 2.47 s |
| | One leader's network drops to 50 Mbit/s | Slowest 2.57 s |
| | One pair gets 40 ms more delay | Slowest 2.15 s |
| | All dealers stop, with 256 bundles in the pools | 246 scans succeeded. The first refused one was submitted after 227, and waited 10 s |
| | `scans_per_weight_mask = 1` | **p99 3.08 s**, slowest 5.34 s. Four of the six late scans were the run's first; we did not find why |
| 16, 8 dealers | 45, then 52 scans/s | p99 3.25 s from a cold start, then 2.63 s |
| | A flood of 155 scans/s beside 5 | Others' p99 2.84 s, none refused; 48.5, 54.3 and 52.0 results/s in its thirds |
| 16 | 16, 19 and 22 scans/s | p99 3.19, 3.40 and 10.4 s. The second round's machines held 18 scans/s at 2.65 to 2.93 s |
| | A flood of 55 scans/s beside 5 | Others' p99 2.70 s, none refused; 21.2 results/s |
| 4, single scans | 5 scans/s, three seeds | **p99 2.51, 6.80 and 3.82 s** |
| | 7 scans/s | **5.9 to 6.4 results/s** with empty pools, and 75 of 1,045 refused. 3.2 of 4 cores were busy |

### A regression on older processors

A later round got 4-core machines of AMD's family 25 with AVX-512, which select the large LPN table. Three pairs each ran 452c1e0 and then
`two-party-baseline` (b696492), at 1.2 single scans/s for 75 s. Neither build kept up, and **the present one was the slower**:

| Seeds 1, 2 and 3 | Exact, of 94, 82 and 81 | Core-s per server and scan |
|---|---|---|
| b696492 | 86, 51, 45 | 2.74, 4.08, 3.33 |
| 452c1e0 | 72, 53, 29 | 3.54, 4.51, 5.60 |

The third pair's hosts were contended, more so in the second row. The larger table is the [likely cause](ot-kernels.md#zen-3). Where cores
limit a pair, the bytes that it saves gain nothing. Four such pairs served 1.7 to 2.4 scans/s of the fine-tuned ResNet-18, against a target
of 5.5, at 4.4 to 5.1 core-s. That model has no such run on Zen 5.

### The whole peak on 14 pairs: missed

On 8-core machines at 20 scans/s, with seeds 1, 2 and 3 for 75 s each:

| | p99, s | Expired, of 4,605 | With a further attempt |
|---|---|---|---|
| 9fa2efe | 7.09, 3.21, none | 208 | 784 |
| With a capped initial rate, and second attempts only on spare capacity (9db4da0) | 6.39, 4.58, 4.64 | 0 | 532 |

15 scans/s had a p99 of 3.08 s. Pairs on quiet hosts were bound by their links, at 1.85 to 1.97 scans/s and 88 to 93 MB/s. Four
leaders lost one to two cores to their hosts, had round trips of 45 to 60 ms, and served 1.2 to 1.55 scans/s with a penalty of
0.7 to 1.6 s. Their lagging scans got second attempts, which took the other pairs' last bundles. That is why such an attempt now
needs spare capacity. The rows ran in turn and differ in two changes, so that change's own gain is not known.

## Packets of 1,500 bytes

Nine pairs of 8-core machines of AMD's family 25, with CUBIC as the default and 0.01% loss. Each build ran seeds 1, 2 and 3 for 60 s,
and again on other pairs. Dealers shared their servers' machines.

| Build | Dealers | Scans/s | Exact | p50, s | p99 of each run, s |
|---|---|---|---|---|---|
| 422826b | Yes | 1.5 | 388 of 514; the rest had no result | 3.02 to 4.37 | None |
| 84c3366 | Yes | 1.5 | 514 of 514 | 1.54 to 1.77 | 2.06, 2.73, 2.03, 2.35, 2.12, 1.92 |
| 84c3366 | No | 0.5 | 144 of 144 | 2.01 to 2.93 | **4.69, 3.84**, 2.48, **3.26**, 2.32, 2.94 |

The tunnels are documented to carry only a few hundred Mbit/s at that size, while `link_rate_mbit_s` stayed at 1,000.

## A whole pair on one small machine

84c3366 with `pair/run.py --share-cores`, on contended 8-core machines of the same family, one machine per seed. Both servers, the dealers,
the link and the load shared those cores. A dash is a p99 that reached requests without a result.

| Model | Dealers | Link | Scans/s | One scan, s | p99, s | Leader's core-s per scan |
|---|---|---|---|---|---|---|
| Reference | No | Shaper | 1.2 | 1.82 to 2.17 | -, -, - | 4.1 to 5.1 |
| | No | Packets | 0.8 | 1.78 to 1.86 | 3.81, 3.08, 2.84 | 4.0 to 4.6 |
| | Yes | Shaper | 5 | 1.40 to 1.48 | 2.77, -, 3.11 | 0.20 to 0.27 |
| The same with 422826b | Yes | Shaper | 5 | 1.39 to 1.44 | 3.40, 2.94, 5.11 | 0.15 to 0.21 |
| Reference | Yes | Packets | 3 | 1.45 to 1.49 | 2.33, 2.60, 3.35 | 0.25 to 0.28 |
| Fine-tuned | No | Shaper | 1 | 1.96 to 2.43 | -, -, - | 5.3 to 7.4 |
| | No | Packets | 0.6 | 2.11 to 2.25 | -, 3.65, 3.73 | 5.7 to 6.6 |
| | Yes | Shaper | 4 | 1.44 to 1.52 | 7.29, -, 3.87 | 0.29 to 0.35 |
| | Yes | Packets | 2.5 | 1.46 to 1.77 | -, 3.26, 2.84 | 0.23 to 0.34 |

Generation took 2.5 to 3 times a Zen 5's CPU time. These processors have AVX-512, so they select the large LPN table. We did not try
`small_lpn_table` on them. [The kernel waits for memory](two-party-profile.md), so the instruction set may be the wrong criterion.

## 100,000 simulator seeds

Seeds 0 to 99,999 at a1b8e89 gave no wrong result and no reuse. 37 violated `recovery`, all without dealers:

| Seeds | Cause | State |
|---|---|---|
| 19 | A pair had memory for only one version's bundles, and kept the replaced version until a probe asked for the new one. Clients send none while another pair serves them | An active version now evicts a standby version, unless it was itself evicted, which could loop. 18 pass, and 75951 still fails |
| 17 | The random model needs 5 or 6 MiB, and servers with 4 refuse its publication with that message | The scenario is wrong. They still fail |
| 1 (87641) | A rollout ended after 30 s, probably the activation's whole wait for bundles, and a hospital had no result of the new version yet | Open |
