# Saturated capacity against release 0.2.1

## Problem

The [OT stream](ot-stream.md), the [syndrome check](ot-syndrome-check.md), the [smaller LPN tables](lpn-set-choice.md), the
[deep pool](deep-pool.md) and [short fractions](short-fractions.md) were each measured alone. The first series (`3491e737` and `ab4c1b80`)
measures whole scans with all of them. The second (`d4adbaba`) adds [carry networks](carry-networks.md), the [OT kernels](ot-roofline.md) and
the [savings outside the OTs](server-profile.md). Neither separates the changes' gains.

## Method

Release 0.2.1 (`7dd6bfc`) and the later commit alternated three times on an otherwise idle VM with 32 Zen 3 cores (AMD family 25). Each
series had its own VM. Each build compiled ResNet-18 with its own binary, and ran with default settings, without dealers, through the shaper
with a 30 ms round trip. Both ran the later commit's script, with the seeds 7301 to 7303 in the first series and 9511 to 9513 in the second.
The second called the script's functions from a wrapper, which also read the LPN choice from the servers' logs.

```
scripts/bench pair/capacity.py --binary BINARY --model MODEL --scans test/ --steps 0 --saturated-s 27 --seed SEED \
  --server-cores 14 --bandwidth-mbit-s 5000   # or: --pairs 3 --server-cores 4 --bandwidth-mbit-s 1000
```

Every result equalled the reference. A window is the last 21 to 22 s of an overload, in which a pool held at most 0.6 bundles on
average, and no triples. So the rate includes all generation. The windows are short: they hold 42 to 173 scans. CPU time and bytes
are those of the busier party. The bytes follow from the link's use and the rate, and exclude TLS.

## Saturated runs

### First series

| Pairs | Build | Scans/s | Core-s per server and scan | Cores idle, % | Link idle, % | MB per scan, one way | Peak resident, GiB |
|---|---|---|---|---|---|---|---|
| One, 14 cores, 5 Gbit/s | 0.2.1 | 3.36, 3.40, 3.40 | 3.26, 3.22, 3.25 | 22, 22, 21 | 69, 68, 68 | 58, 59, 58 | 1.3 |
| | `3491e737` | 6.09, 5.99, 6.32 | 2.12, 2.17, 2.05 | 8, 7, 8 | 37, 38, 35 | 65, 65, 64 | 2.8 |
| Three, 4 cores, 1 Gbit/s | 0.2.1 | 2.01, 1.99, 1.96 | 5.74, 5.80, 5.90 | 4, 4, 4 | 74, 74, 74 | 49, 49, 50 | 1.0 |
| | `3491e737` | 4.41, 4.48, 4.66 | 2.59, 2.53, 2.32 | 5, 5, 10 | 33, 32, 28 | 57, 57, 58 | 1.4 |

It missed both targets of the large pair, with 1.79 times the rate and 0.65 of the CPU time. The small pairs had 2.25 times the rate and
0.44 of the CPU time.

CPU time limited both sizes: the cores were 90 to 95% busy, and the links 62 to 72%. At 2.12 core-s per scan, 14 cores without idle time would
have served 6.6 scans/s, so scheduling alone could not reach twice 0.2.1's rate. A scan sent 16% more bytes than in 0.2.1 on the small pairs,
and 10% more on the large one. These runs did not record the LPN tables. At 57 MB, 1 Gbit/s carries 2.2 scans/s, and at 65 MB, 5 Gbit/s carries 9.7.

Both builds sent 7 to 9 MB more per scan on the large pair than on the small ones. That was the cost model's choice for 5 Gbit/s:
shorter gates, which send more and take 82M OTs instead of 113M. [Carry networks](carry-networks.md) changed it.

### Second series

| Pairs | Build | Scans/s | Core-s per server and scan | Cores idle, % | Link idle, % | MB per scan, one way | Peak resident, GiB | LPN table, MiB |
|---|---|---|---|---|---|---|---|---|
| One, 14 cores, 5 Gbit/s | 0.2.1 | 3.65, 3.55, 3.40 | 2.92, 3.03, 3.15 | 24, 23, 23 | 66, 66, 68 | 59, 59, 58 | 1.3 | |
| | `d4adbaba` | 7.98, 7.24, 7.65 | 1.65, 1.85, 1.72 | 6, 4, 6 | 31, 43, 34 | 54, 50, 54 | 3.1 | 4, 8, 4 |
| Three, 4 cores, 1 Gbit/s | 0.2.1 | 2.54, 2.17, 2.10 | 4.50, 5.33, 5.50 | 5, 4, 4 | 66, 71, 74 | 50, 50, 47 | 1.0 | |
| | `d4adbaba` | 5.87, 5.82, 5.66 | 1.65, 1.69, 1.81 | 19, 18, 15 | 19, 19, 21 | 52, 52, 52 | 1.5 | 4, 4, 4 |

The host became busier. In the third round, the virtual CPUs waited 67 s in all for it under 0.2.1, and 28 s under `d4adbaba`, whose round
includes the steady runs. In the other rounds they waited under 5 s. 0.2.1's medians are 4 and 9% above those of the first series, so the VMs may
explain a part of the difference between the series.

**The choice of the LPN table is not repeatable.** At its three starts, the large pair's leader measured 15.3, 16.9 and 13.0 ns per OT with 4 MiB,
and 22.5, 17.5 and 16.4 with 8 MiB. At the second, both servers chose 8 MiB. That run was the slowest: against the mean of the other two, it had 7% fewer
scans, 10% more CPU time and 8% fewer bytes per scan. It is one run, and no run fixed the table with `lpn_table_mib`.

## Steady runs

`capacity.py --saturated-s 0 --rates R --duration-s D`, starting with full pools. Each row is one run, and no scan was refused. Pool levels are per
pair, early and late in the run's last two thirds. *Small* and *large* are the sizes above.

| Build | Pairs | Rate (offered) | Duration, s | Seed | p50, s | p99, s | Core-s per scan | Cores; link idle, % | Bundles | Triples | Peak GiB | Holds |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.2.1 | 1 large | 2.7 (2.54) | 120 | 8462 | 1.20 | 1.29 | 3.02 | 44; 76 | 7.0, 8.5 | No metric | 2.4 | Yes |
| `ab4c1b80` | 1 large | 4.8 (4.93) | 120 | 8432 | 1.27 | 1.53 | 2.03 | 27; 48 | 43.1, 41.5 | 91.2, 86.9 | 9.3 | Yes |
| `ab4c1b80` | 1 large | 5.5 (5.73) | 120 | 8452 | 1.27 | 1.54 | 2.00 | 20; 43 | 42.5, 41.9 | 90.0, 88.9 | 9.3 | Yes |
| `d4adbaba` | 1 large | 6.73 (6.26) | 100 | 9613 | 1.56 | 1.67 | 1.66 | 25; 46 | 43.0, 42.8 | 89.4, 90.1 | 7.8 | Yes |
| `ab4c1b80` | 3 small | 3.2 (3.28) | 120 | 8422 | 1.77 | 2.22 | 2.52 | 30; 50 | 46.8, 46.8 | 94.8, 94.8 | 6.3 | Yes |
| `ab4c1b80` | 3 small | 3.9 (3.78) | 120 | 8442 | 1.86 | 2.26 | 2.53 | 18; 42 | 46.0, 45.1 | 93.5, 89.4 | 6.3 | No: the triples fell by 4.1, and the script allows 1.5 |
| `d4adbaba` | 3 small | 5.12 (4.75) | 108 | 9613 | 1.93 | 2.46 | 1.94 | 23; 35 | 46.0, 45.7 | 93.7, 93.0 | 6.6 | Yes |

The held rates are lower bounds, because no bisection was run. So they give no ratio between builds. The runs of `d4adbaba` used the clusters of its third
saturated runs, and were cut from 120 s to fit the VM's time. They aimed at 0.88 of the saturated median, but their common seed offered 7% fewer
scans. **So they show 6.26 and 4.75 scans/s, 0.82 of saturation.** In the runs at 3.2 and 4.8, the virtual CPUs waited 35 and 22 s for the host, and in
the first series' others under 6 s.

The large pair's median latency rose by 0.29 s between the series. That agrees with the 22 more flights that carry networks take on 5 Gbit/s.

## Idle latency

`run.py two_party/one_pair@0`: one small pair, and nine scans in one run per row. The second series' two runs were concurrent, on disjoint cores.

| Series | Build | Median, s | Slowest, s | First scan after publication, s |
|---|---|---|---|---|
| First | 0.2.1 | 1.52 | 1.53 | 4.53 |
| | `ab4c1b80` | 1.65 | 1.66 | 3.62 |
| Second | 0.2.1 | 1.50 | 1.54 | 4.75 |
| | `d4adbaba` | 1.66 | 1.68 | 3.51 |

## `twinfer plan`

The predictions of `d4adbaba` for one pair, given only the cores and the bandwidth, against the saturated medians. Its defaults were `--ot-ns 11`, which is
meant for Zen 5, and `--lpn-table-mib 32`.

| Pair | | Scans/s | Core-s per scan | MB per scan |
|---|---|---|---|---|
| Large | Measured | 7.65 | 1.72 | 53.9 |
| | Defaults | 10.2 (+33%) | 1.34 (-22%) | 45.2 (-16%) |
| | `--lpn-table-mib 4` | 9.96 (+30%) | 1.37 (-20%) | 54.1 (0%) |
| Small | Measured, a third of three | 1.94 | 1.69 | 52.1 |
| | Defaults | 2.59 (+34%) | 1.41 (-17%) | 42.1 (-19%) |
| | `--lpn-table-mib 4` | 2.11 (+9%) | 1.44 (-15%) | 51.6 (-1%) |

With the right table, the bytes are right, and the CPU time is too low. The small pair's idle latency is predicted as 1.63 s, against 1.66.

The other constants are a Zen 3's, so the default is now `--ot-ns 15`. It gives 1.65 and 1.75 core-s, and 8.24 (+8%) and 2.23 (+15%) scans/s. That is a fit to these runs, and no prediction.
`plan` still assumes the 32 MiB table, because a server chooses its table by its own timing.

## Against the targets

For `d4adbaba`. Ratios are of medians, and those of the three rounds follow in parentheses.

| Target | Measured | Outcome |
|---|---|---|
| The large pair's saturated rate is twice that of 0.2.1 | 2.15 times (2.19, 2.04, 2.25) | Met |
| The large pair's CPU time per scan is at most 0.6 of 0.2.1's | 0.57 (0.57, 0.61, 0.55) | Met by the medians; missed in the round with 8 MiB |
| The small pairs' CPU time per scan is at most 0.6 of 0.2.1's | 0.32 (0.37, 0.32, 0.33), at 2.68 times the rate | Met |
| Three small pairs hold 6.6 scans/s for 300 s on Zen 5 | On Zen 3 they saturate at 5.82, and held 4.75 for 108 s | **Missed** on Zen 3; Zen 5 not measured |
| The large pair holds 9 scans/s on Zen 5 | On Zen 3 it saturates at 7.65, and held 6.26 for 100 s | **Missed** on Zen 3; Zen 5 not measured |
| An idle scan takes at most 1.85 s | 1.66 s | Met, but 11% slower than 0.2.1 |
| `twinfer plan` is within 15% | With its defaults, 33 and 34% too many scans/s | **Missed**; since refitted |
| The fine-tuned ResNet-18, a link with loss and the dealers' mode are no slower | Not in these runs | Not shown |

## Which limit binds

**The large pair: CPU time.** Its cores are 94 to 96% busy, and its link 57 to 69%. At 1.72 core-s per scan, 14 cores without idle time would
serve 8.1 scans/s. 9 scans/s need at most 1.56 core-s. At 54 MB, the link carries 11.6.

**The small pairs: neither resource is full, and both are near.** Their cores are 81 to 85% busy, and their links 79 to 81%. The CPU time allows 7.1
scans/s for the three, and the bytes 7.2. They reach 0.82 of the lower bound. In the first series, with more room on the links, the cores were 90 to 95% busy.
That suggests that cores and link wait for each other, but no run traced it. 6.6 scans/s need 92% of the links at these bytes, whatever the
processor. A larger LPN table sends less, and needs faster cores.

The trace that followed found [another cause](link-idle-time.md).

## The other configurations, on Zen 5

One pair with 1 Gbit/s on 10 cores of a Zen 5 (family 26) whose other 22 cores were busy. Release 0.2.1 alternated with a build that has the
[yield points](link-idle-time.md) and the [fixed LPN rule](lpn-set-choice.md): `e1bf6077` in the first row, and `3a56853d` in the others. Each served
a model that its own compiler or that of `8d5ae15f` wrote, with default settings. A run is 20 s of overload, and its rate is that of the last 15 s. Every result equalled the reference.

| Scans/s | 0.2.1 | Later build | Outcome |
|---|---|---|---|
| The fine-tuned ResNet-18, 4 cores | 1.00, 1.32, 1.27 | 1.77, 2.15, 2.01 | Faster. The first arrivals did not saturate the later build |
| Packets with 0.01% loss, 4 cores | 1.63, 1.43, 1.78 | 2.31, 2.40, 2.41 | Faster. Payload filled 89 to 90% of the link, where headers leave 92.5% |
| Two dealers, 3 cores | 6.89, 6.73, 6.74 | 6.66, 6.78, 6.86 | Equal: the link binds both |

Two earlier rounds with dealers gave 6.67 and 6.22 against **3.59** and 6.30. A compiler ran on one of the servers' cores at the start of the slow run, which
did not recur. Two earlier rounds with loss gave 1.29 and 1.37 against 1.94 and 1.81. In those, the link's forwarders could take the servers' cores at real-time priority, which
the benchmark now prevents. An idle scan took 1.63 s (median of nine).

`twinfer plan --instruction-set avx512 --core-speed 1.3` of `3a56853d` against 30 s of overload, one run each. Its constants were set before these runs, from ResNet-18 on 4 cores and 1 Gbit/s:

| Model | Cores | Mbit/s | LPN table, planned and chosen | Planned scans/s | Measured | Error | Planned core-s | Measured | Bound by |
|---|---|---|---|---|---|---|---|---|---|
| Fine-tuned | 4 | 1,000 | 8 | 1.98 | 2.09 | -5% | 1.60 | 1.54 | Link |
| ResNet-18 | 4 | 1,430 | 4 | 3.05 | 3.32 | -8% | 1.25 | 1.07 | Link |
| ResNet-18 | 4 | 500 | 32 | 1.32 | 1.50 | -12% | 2.60 | 2.02 | Link |
| ResNet-18 | 2 | 1,000 | 4 | 1.53 | 1.92 | **-20%** | 1.28 | 1.00 | Cores |
| Fine-tuned | 3 | 1,500 | 4 | 2.06 | 2.69 | **-23%** | 1.42 | 1.09 | Cores |

So the plan is within 15% where the link binds, and **misses that where the cores bind**, on the safe side. We did not refit it: on this machine, the neighbours alone
moved one build's CPU time between 1.0 and 1.6 core-s, which no constant covers.

## Release 0.3.0 against 0.2.1

`7dd6bfc` and `e8fd93bc` alternated three times on a VM with 32 Zen 3 cores (family 25), by the [method](#method) above, with the seeds 6601 to 6603, 20 s of overload and windows of
16 s. Every result equalled the reference. The host was busier than in the earlier series: the virtual CPUs waited 3, 158 and 32 s for it under 0.2.1, and 2, 21 and 14 s under `e8fd93bc`.

| Pairs | Build | Scans/s | Core-s per server and scan | Cores idle, % | Link idle, % |
|---|---|---|---|---|---|
| One, 14 cores, 5 Gbit/s | 0.2.1 | 3.56, 3.36, 3.02 | 3.01, 3.24, 3.62 | 23, 22, 22 | 67, 68, 71 |
| | `e8fd93bc` | 7.30, 6.97, 6.46 | 1.76, 1.81, 1.92 | 8, 10, 11 | 37, 39, 43 |
| | Ratio | 2.05, 2.07, 2.14 | 0.58, 0.56, 0.53 | | |
| Three, 4 cores, 1 Gbit/s | 0.2.1 | 2.10, 1.72, 1.97 | 5.46, 6.20, 5.85 | 4, 11, 4 | 73, 78, 75 |
| | `e8fd93bc` | 6.10, 5.31, 5.62 | 1.92, 2.20, 2.09 | 3, 2, 2 | 16, 27, 24 |
| | Ratio | 2.90, 3.09, 2.85 | 0.35, 0.35, 0.36 | | |

Twice the rate and 0.6 of the CPU time are met in every round. On Zen 3, the cores now bind the small pairs too: 2 to 3% idle, instead of 15 to 19%.

An idle scan on one small pair with `pool_bundle_count=8` took 1.64, 1.65 and 1.64 s, against 1.50, 1.51 and 1.53 s in 0.2.1 (medians of nine). The first scan after a publication took 3.47, 3.45 and 3.69 s, against 4.39, 4.79 and 4.93 s.

## With dealers, against the first working version

`806deed` and `323b03e8` alternated three times on another such VM, each with a model from its own compiler. One pair with 4 cores per server and 1 Gbit/s, and two dealers with one core each:
`run.py --duration-s 40 target/one_pair overload`, with the seeds 7701 to 7703. The two rows ran side by side. Every result equalled the reference. Over whole rounds, which included
[another measurement](link-idle-time.md#what-it-costs-a-large-pair), the virtual CPUs waited 218, 181 and 1 s for the host under `806deed`, and 201, 22 and 5 s under `323b03e8`.

| | `806deed` | `323b03e8` |
|---|---|---|
| An idle scan, s (medians of nine) | 1.48, 1.47, 1.47 | 1.41, 1.39, 1.40 |
| At 4.12, 4.30 and 3.95 scans/s: p50, s | 1.88, 2.11, 1.77 | 1.56, 1.56, 1.53 |
| p99 of about 165 scans, s; none was refused | 2.73, **3.55**, 2.53 | 2.53, 2.15, 1.95 |
| Core-s per scan of the leader | 0.358, 0.351, 0.309 | 0.231, 0.229, 0.241 |
| The same of the dealers | 0.192, 0.191, 0.161 | 0.133, 0.132, 0.136 |
| MB per scan to the partner; from the dealers | 20.8; 74.9 | 17.3; 63.0 |
| At 8.3 to 8.8 offered scans/s: served per s | 5.88, 5.95, 5.98 | 6.45, 6.48, 6.55 |
| Results within 3 s, per s | 0.48, 0.30, 0.30 | 5.67, 5.58, 6.08 |
| Link idle in that overload, % | 2, 1, 0 | 12, 11, 11 |

The saturated rate rose by 9%, although a scan sends 17% less: in an overload, the later build leaves a ninth of the link idle. Admission bounds its backlog, which is the likely cause. No run traced it.
