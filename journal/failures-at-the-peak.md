# Failures at the peak

## Problem

Pairs without dealers now run near their capacity, so a failure leaves less slack. In the design study, three pairs of release 0.2.1 refused 51 of 420
requests after losing one. After a cut of 60 s, their backlog took 194 s, and new scans waited for up to 160 s. The goals, for pairs of 4 cores:

| Case | Load per pair | Goal |
|---|---|---|
| A third of the pairs are lost | 1.75 scans/s of a survivor | No request fails. Scans of the first 5 s take at most 10 s, and the others have a p99 of 3 s |
| One operator is cut off for 60 s | 1.4 | No request fails. Each pair has a result within 15 s, new scans are timely from then on, and the backlog is gone within 120 s |

We read these rates as those of a pair that saturates at 2.5 scans/s, so 70% and 56% of its capacity. No pair that we measured is that fast. With 57 MB per scan, 1 Gbit/s
carries 2.2, and a backlog of 84 scans then leaves no margin in 120 s. The benchmarks therefore scale the rates to the measured capacity.

## The fleet model

Three pairs with the deep pool, 16 seeds. The loss of a third met its goal unchanged, since the [deep pool](deep-pool.md) covers the moved scans.
After the cut, new scans were late for two reasons:

- A cut ends each session and its pool. The backlog then takes every bundle above the reserve of 3, so for two minutes any burst finds the pool empty.
- A new scan that had waited for 6 s counted as backlog, and went behind the whole of it.

The cells are for new scans from 15 s after the cut: late %; slowest, s. The last figure is the worst seed's drain, s.

| Option | Cores limit it to 1.5 scans/s, at 56% | The link limits it to 2.5, at 56% | The link limits it to 2.2, at 64% |
|---|---|---|---|
| Before | 2.2; 97; 130 | 4.6; 107; 136 | 12.6; 151; 174 |
| The backlog leaves 6 bundles | 1.3; 95; 135 | 3.2; 119; 146 | 11.1; 154; 175 |
| It leaves 9 | 0.7; 102; 145 | 2.0; 127; 155 | 10.1; 154; 176 |
| It leaves 14 | 0.5; 109; 158 | 1.3; 134; 162 | 10.7; 155; 177 |
| 9, and 6 tokens instead of 3 | 0.6; 103; 140 | 1.7; 133; 154 | 10.0; 155; 177 |
| 9, and bulk scans may fill 65% of the slack | 0.9; 102; 144 | 2.6; 134; 155 | 11.6; 155; 176 |
| **9, and a scan is backlog after 15 s instead of 6** | 0.6; 14; 142 | 2.0; 15; 155 | 12.6; 151; 177 |

So the reserve gives the p99 and costs 15 to 20 s of the drain, and the later boundary gives the slowest scan at no cost. That boundary is the age that rules 6 and 8 of
[Scheduling](../docs/internals/scheduling.md) already used. The leader applies the reserve in its offers, so it needs no rule in the client. Where the link is the limit, the goal is
missed: online traffic alone then takes half of it, and the late scans wait for the link and not for bundles.

The reserve first was a sixteenth of the pool, which left small pools unchanged. `BacklogAboveTheSpareCapacityWaitsBehindNewRequests` with one mask per scan and a pool of 16
had been marginal for the same reason as above: without its cut, its late scans were timely. Late new scans in nine seeds, of 361:

| Reserve for new scans | 3 | 5 | **8, half of the pool** |
|---|---|---|---|
| Late | 19 | 18 | 11 |
| Seed 0, where the test allows 4 | 4 | 4 | 3 |

One of the nine seeds fails that test's limit with each reserve. Half of the pool then failed another test: it delayed a backlog with 10 s left until that was
expiring, and new scans had a p99 of 3.35 s. So a demand now says whether its deadline is within 15 s, and then ignores the reserve.

**Not built: a pool that outlives its session.** 144 bundles would cover the whole backlog, and drain it at the link's online rate in about half of the time. But a
bundle's single use is proved per session, and TCP's backoff after 60 s rules out simply keeping the connections.

## One mechanism instead of eight rules

We did not find one. Each rule was removed or merged in the fleet model, and each time an earlier bug returned or grew:

| Change | Effect |
|---|---|
| No rule 7, so only hospitals with a backlog wait | 723 requests expire instead of 0 while two of three pairs are down |
| Rule 7 from one hospital, which would replace rule 6 | One flood raises the others' p99 from 4.1 to 29 s |
| One threshold of 50% for expiring requests | After a cut with ample capacity, new scans' p99 is 17 s instead of 2.5 |
| One threshold of 70% | 15 s, and 38 requests expire |
| No tokens for requests at 93% of their deadline | 18 expire instead of 11 near the capacity |

The rules choose between two goals that conflict, timely new scans and no expiry, and a flood must not trigger the second. Rule 8 has no case in that model, and was not tried.

## Known issues

| Issue | Outcome |
|---|---|
| A flood on slow links makes other hospitals late | Closed in the model. From 93% of their deadline, the flood's requests used tokens and the whole slack. They now get half of it, unless they have waited for an outage: the others' p99 is 3.0 s instead of 4.1. With half also after an outage, 21 requests expired instead of 11 |
| A slow path to one pair gives no second attempt | Closed for live scans. An attempt lags once its pair has accepted nothing for 1 s while no other pair has an open or slow upload, which excludes a busy uplink. A new client on a slow uplink may send one needless copy |
| Many stored versions slow a start | Closed, [below](#a-start-with-many-versions) |
| Expiry near the capacity | 11 requests instead of 17, against 8 with the oldest first. Open |
| Deadlines of at most 15 s | Letting an outage make them expiring left 87 of 275 expired. Also holding them behind others left 43, and would bring back [a bug](bugs/three-backlogs-refuse-short-deadlines.md). Open |
| Readiness flaps with one bundle in 30 s | It stays. A test requires a model without any delivery to be unservable within 30 s, and the pair sees the same until then |
| A large bundle outlasts a small model's pool; an urgent batch on a slow uplink; slow generation | Not attempted |

## A start with many versions

A start read, hashed and planned each share in turn: 0.4 s per version of ResNet-18, so 16 s for 40. It now reads only the headers, which the version ids
authenticate, and plans on all cores. Each load already verified the weights, and a background pass loads one share per second, so a corrupt one is still found and copied.
Until then the server lists it, as it does a file that is damaged while it runs.

| Rejected option | Why |
|---|---|
| Whole shares in parallel | 40 shares are 3.6 GB to read, and each thread needs three copies in memory |
| The active versions first | 20 of them still take 8 s, and placement needs every plan's size |

## Real processes

An otherwise idle VM with 32 Zen 3 cores (AMD family 25), through the shaper at 30 ms and 1 Gbit/s, with `bench/fleet/run_scenario.py`. Three pairs saturated at 1.50 scans/s each,
so all rates are 60% of the goals'. Arrivals are Poisson studies without further bursts. Every result was exact. Each case ran once, and the earlier policy did not run, so **the gains above are
shown only in the model**.

**The cut** (`6235111a`, `--failure-s 15 --duration-s 195 --min-pool-bundle-count 16`) dropped every packet of the followers. The trace had 2.8 scans/s, against a mean of 2.5.

| Measure | Result | Goal |
|---|---|---|
| Failed requests | 0 of 548 | Met |
| A result from every pair | 6.7 s | Met |
| The backlog is gone | 128 s, with no arrivals after 120 s | **Missed** |
| New scans from 15 s on | Median 2.03 s. One study of 295 scans was late, with 8.5 to 9.1 s, when a burst had emptied the pools | **Missed** by one scan |
| A leader's peak memory | 3,882 MiB before, 4,045 after | Met |

From their first result the pairs served 4.3 scans/s and refilled their reserves, so the drain ran at their capacity.

**A slow model** (`6235111a`, `--duration-s 150 --min-pool-bundle-count 36`) was DenseNet-121 with random weights, at its default target of about 11 s, on two pairs with the memory limit of 16 GiB machines.

| | ResNet-18: scans; slowest, s | Live DenseNet: scans; slowest, s | The flood's results/s |
|---|---|---|---|
| 75 s without a flood | 118; 2.65 | 4; 11.4 | |
| 75 s with one | 107; 2.60 | 4; **24.4** | 0.24 |

The design study had seen 429 of 567 live scans refused. The late scan made 16 attempts. A default target of 1.3 times the idle latency leaves less slack than one of the flood's scans takes,
so its token was probably useless. The script now sets the goal's target of 20 s, and has not run with it.

**Not run with ResNet-18:** the loss of a third, twenty models on 8 pairs, and a start with 40 versions. Their scripts have run only with small models.

## Separate machines

One machine holds three pairs of 4 cores. These questions need more:

1. What is the fewest pairs that hold 20 scans/s at a p99 of 3 s with level pools? The goal is 8. Routing among more pairs should allow a higher load per pair than three show.
2. Does half as many again survive the silent loss of a third? A client then loses several of its connections at once.
3. Do 64 pairs with 400 hospitals keep 90% of that rate per pair, and recover from a cut between the regions? Each client with a backlog connects to more pairs, and
   on one machine that saturated the cores.

[Measuring a fleet](../docs/guides/measuring.md) has the commands.

`eb8501bb` ran on 48 virtual machines with 4 Zen 3 cores (family 25) in two sites, 30 ms apart, with 60,000-byte packets. One more machine sent the scans of 40 hospitals.
Each row is one run, and every result was exact. 40 of 42 servers asked for the 4 MiB table, and a scan sent 52 to 54 MB each way.

| Pairs | Scans/s | Scans | p50; p99; slowest, s | Late | Retried | Core-s per scan: server; machine | Bundles and triples per pair, in the second and last quarter |
|---|---|---|---|---|---|---|---|
| 8, overloaded, from empty pools | 10.1 served | 826 of 2,293 | | | | 1.99; 2.52 | 0.3, 1.0; none |
| 18 | 19.4 | 3,483 | 2.43; 3.23; 4.24 | 139 | 124 | 1.98; 2.51 | 46.1, 45.1; 88, 91 |
| 21 | 19.7 | 3,542 | 2.31; 3.12; 4.85 | 66 | 77 | 2.05; 2.61 | 47.1, 46.8; 89, 95 |
| 24, before the loss | 15 | 935 | 2.08; 3.26; 5.81 | 16 | 10 | | |
| The scans around the silent loss of 8 | 15 | 132 | 2.39; 5.38; 5.63 | 17 | 20 | | |
| The remaining 16 | 15 | 2,234 | 2.29; 3.27; 4.81 | 55 | 41 | 1.96; 2.51 in the whole run | 47.1, 46.9; 95, 95 |
| 16, idle | 0.5 | 14 | 1.87; 2.44; 2.44 | 0 | 0 | | |

1. **No size held 3 s.** Eight pairs saturate at half of the peak. Eighteen carry it with full pools, but 4% of the scans are late, and at half that load per pair still 1.7%.
2. **The fleet survives the loss of a third.** No request failed, and the slowest took 5.6 s. The p99 before and after it misses as in the other runs.
3. Not run. Without a rate per pair that holds 3 s, there is no figure for 64 pairs to keep.

We expected the pools to bind first, as on one machine, where an earlier commit had a median of 1.8 s at a similar load. Here the latency binds. An idle scan already takes
0.25 s more than predicted, and load adds 0.2 to 0.55 s. Under load, `top` showed 0.43 cores for a machine's tunnel and 0.2 for its supervisor.

We then guessed that the 91 flights were too many, and tried six pairs on Zen 5 machines (family 26). Their hosts were contended: `top` showed 0 to 27% steal time, and the same OT
took 8 to 35 ns. Each row is one run, in this order. The loads had the same 241 arrivals in 45 s, and every result was exact.

| Build | Flights | Under load: p50; p99, s | Late | Idle: median of 9, s |
|---|---|---|---|---|
| `8065483b` | 91 | 2.43; 3.63 | 19 | 1.94 |
| The same with `latency_target_s = 2.2` in `[link]` | 75 | 2.43; 3.74 | 24 | 1.78 |
| `8065483b` again | 91 | 2.25; 3.50 | 8 | 1.95 |
| Release 0.2.1 | | 2.33; 4.90 | 28 | 1.93 |

Fewer flights shorten an idle scan, but not a loaded one, so that guess is not supported. Release 0.2.1 misses too, so the miss is no regression. A first run of `8065483b`, with other
arrivals and 30 s after the publication, had 2.71 and 4.31 s, probably because the pools were still filling. The cause of the delay under load is unknown: no scan was traced, and we did not
separate the tunnels and the hosts from the product. [Later runs](where-the-fleets-time-goes.md) traced every scan.
