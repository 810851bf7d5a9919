# The tail: where the time goes

ResNet-18 without dealers, with default settings, unless a row names another model. Every result equalled the reference. *Old* is release 0.3.0 (3829d192). No seed here was used for tuning.

## Questions for separate machines

One machine holds three pairs of 4 cores, and has neither tunnels nor stolen time. So these need more machines:

1. At 1.67 scans/s per pair, which is 20 scans/s on 12 pairs: why do the pools fall while the median machine is idle for a fifth of the time? Four pairs suffice.
2. Do 12 pairs, and then 10, hold 20 scans/s at 3 s for 300 s with level pools?
3. Do 8 pairs serve 20 models at 3 s, and at what CPU time? They need 64 cores and 100 GiB.
4. Do the required 64 pairs hold 3 s, also through the loss of a third? Does the routing gain on hosts that are really
   contended?

Each server had a virtual machine with 4 cores, in two sites 30 ms apart. Only the servers' pacers held the links to 1 Gbit/s, and a tunnel used the same cores. 40 Zipf hospitals sent studies of one to three scans.

| Limit | How it is counted | Value |
|---|---|---|
| A scan | 96 flights of 15 ms, and its online bytes | 1.70 s |
| A pair, by its link | 46 MB each way | 2.7 scans/s |
| A pair, by its cores, before | 4 cores over 1.5 core-s for the server and 0.4 for the tunnel | 2.1 scans/s |

## Before

An independent measurement of the old release on 24 pairs with **quiet** Zen 3 hosts, which stole 0.4 to 2.5% of a median machine's time. Each row is one run.

| Scans/s; per pair | Duration, s | p50; p99; slowest, s | Late | Bundles and triples per pair, first; last |
|---|---|---|---|---|
| 7.7; 0.32 | 200 | 1.69; 2.14; 2.67 | 0 | 144; 144 |
| 19.7; 0.82 | 100 | 1.85; 2.31; 2.76 | 0 | 142; 144 |
| 30.0; 1.25 | 100 | 2.03; 2.85; 3.83 | 17 | 144; 142 |
| 37.0; 1.54 | 100 | 2.16; 2.84; 3.19 | 10 | 144; 117, so not steady |

| Phase at the leader, s | 19.7 scans/s: typical | Slowest 1% | Pairs: 50%; 90%; last | 37 scans/s: typical | Slowest 1% | Pairs: 50%; 90%; last |
|---|---|---|---|---|---|---|
| Earlier attempts | 0.00 | 0.11 | 0.00; 0.00; 0.01 | 0.00 | 0.00 | 0.00; 0.00; 0.00 |
| Upload, matching, ledgers and reply | 0.09 | 0.10 | 0.09; 0.09; 0.11 | 0.09 | 0.09 | 0.09; 0.09; 0.10 |
| Computing | 0.12 | 0.13 | 0.12; 0.14; 0.17 | 0.13 | 0.13 | 0.13; 0.15; 0.18 |
| Waiting for the event loop or a worker | 0.07 | 0.11 | 0.07; 0.08; 0.10 | 0.11 | 0.14 | 0.11; 0.13; 0.16 |
| Waiting for the link | 0.16 | 0.31 | 0.16; 0.18; 0.19 | 0.28 | 0.62 | 0.28; 0.31; 0.36 |
| Waiting for the partner | 1.40 | 1.67 | 1.42; 1.50; 1.58 | 1.54 | 1.95 | 1.56; 1.62; 1.67 |
| Latency | 1.85 | 2.42 | 1.87; 1.94; 2.05 | 2.16 | 2.95 | 2.19; 2.21; 2.22 |

A median machine spent 35% and 60% in the server, 9% and 15% in the tunnel and the kernel, and was idle for 54% and 23%. It sent 32% and 57% of its link's rate.

**Question 1.** Four Zen 4 pairs ran 6846efb1 at 1.78 scans/s each, for 130 s. The pools fell from 124 to 17. Most machines were 7% idle, but one follower 42%: its leader spent 43% of its time in the LPN encoder, and it 18%.
So [a pair runs at its slower machine's speed](falling-pools.md), and the encoder [waited for memory](prefetch-level.md). A repetition with the new prefetches got Zen 5 machines, and so compares nothing:
0.93 core-s per scan, level pools, a p50 of 2.23 s and a p99 of 3.23 s. There the slowest 1% waited 0.85 s for the link.

## After

All further separate machines were Zen 4, on **contended** hosts. They stole 5 to 14% of the mean machine's time, and up to 66% of one's for 25 s.

| Phase at the leader, s | 64 pairs, then 43: typical | Slowest 1% | Pairs: 50%; 90%; last | 12 pairs, overloaded: typical | Slowest 1% | Pairs: 50%; 90%; last |
|---|---|---|---|---|---|---|
| Waiting in the client, and earlier attempts | 0.01 | 0.77 | 0.02; 0.05; 0.20 | 0.05 | 29.3 | 1.70; 2.33; 2.80 |
| Upload, matching, ledgers and reply | 0.11 | 0.16 | 0.11; 0.13; 0.21 | 0.11 | 0.12 | 0.11; 0.13; 0.13 |
| Computing | 0.15 | 0.19 | 0.15; 0.20; 0.34 | 0.15 | 0.18 | 0.15; 0.20; 0.22 |
| Waiting for the event loop or a worker | 0.12 | 0.23 | 0.12; 0.16; 0.35 | 0.20 | 0.23 | 0.20; 0.29; 0.30 |
| Waiting for the link | 0.16 | 0.40 | 0.17; 0.21; 0.31 | 0.38 | 0.30 | 0.34; 0.39; 0.43 |
| Waiting for the partner | 1.54 | 2.11 | 1.61; 1.84; 2.45 | 1.80 | 2.03 | 1.81; 1.95; 2.01 |
| Latency | 2.08 | 3.87 | 2.17; 2.53; 2.96 | 2.69 | 32.1 | 4.35; 4.81; 5.48 |

Both are at 20 scans/s, and the second is the best of three runs. A combined row adds its parts' percentiles.

| A median machine, % | The server | Tunnel and kernel | Stolen | Disk | Idle | Sending, of the link |
|---|---|---|---|---|---|---|
| 64 pairs | 15 | 6 | 6 | 0.03 | 70 | 12 |
| 12 pairs | 63 | 15 | 5 | 0.01 | 14 | 60 |

The typical scan on 64 pairs is within 1.2 times its limit, and the slowest 1% within 2.3. The last three pairs each had a host that stole 15 to 25%, and got at most a third of the median pair's scans.

## One machine

32 idle Zen 3 cores. The releases alternated, with the same seed in each column. Two benchmarks ran at once, on 12 and 20 cores.

| Slow hosts, 24 pairs, 200 s | Seed 731 | 732 | 733 |
|---|---|---|---|
| Old: p99, s; late scans; accepted attempts per scan | 3.62; 62; 1.11 | 3.34; 52; 1.09 | 3.63; 102; 1.13 |
| c0ae6ca4 | **2.83**; 9; 1.07 | **2.75**; 3; 1.05 | **2.90**; 6; 1.07 |

[Early second attempts](slow-hosts.md) without the pings (539cb9e4; seeds 21 to 23, 130 s) gave 3.34, 3.64 and 3.49 s, against 3.77, 3.62 and 3.79. So most of the gain needs the pings.

| A cut of 60 s, 2 pairs, 2.58 scans/s | Seed 731 | 732 | 733 |
|---|---|---|---|
| Old: first results; backlog gone; p99 from 15 s on, s | 5.4; 109; 12.9 | 5.8; 141; 120.7 | 6.5; 116; 5.05 |
| c0ae6ca4 | 3.0; **65**; 4.22 | 2.6; **87**; 4.23 | 2.6; **74**; 3.51 |
| Late new scans, old; new | 8; 5 of 263 | 29; 7 of 275 | 13; 6 of 250 |

The rate is 56% of an assumed 2.3 scans/s per pair. The old release's second run had a contended host.

**The new scans' 3 s are missed**, by 2 to 3% of them. The backlog may fill half of the slack, so a burst of new scans has only the other half, and two pairs pool few bursts: seed 733 had a p99 of 3.9 s before the cut, in both releases.

Without slow hosts, both releases had a p99 of 2.00 to 2.01 s and 1.00 attempts per scan (1c916cd5; seeds 821 to 823, 130 s).

| A flood of DenseNet-121 for 65 s, 2 pairs, scaled to 2.2 scans/s per pair | Seed 821 | 822 | 823 |
|---|---|---|---|
| Old: ResNet-18's p99; the slowest other DenseNet scan, s; the flood's results/s | 2.67; 14.4; 0.32 | 2.72; 13.0; 0.35 | 2.33; 21.2; 0.20 |
| 1c916cd5 | 2.59; 10.7; 0.34 | 2.75; 13.7; 0.29 | 2.44; **24.1**; 0.17 |

**These runs show no gain of the [preemptible supply](preemptible-supply.md)**, since idle cores do not reproduce the old release's 28.5 s. Seed 823 draws 19 live DenseNet scans where the mean is 8, and two of them miss 20 s in both releases.
The pairs then served about 0.5 DenseNet scans/s, as in the other runs, so that miss is probably one of supply.

| Saturated for 16 s, alone on the machine: scans/s; idle cores, % | Run 1 | 2 | 3 |
|---|---|---|---|
| Three small pairs, old | 5.88; 2.2 | 6.36; 1.7 | 7.05; 2.4 |
| 1c916cd5 | 6.03; 5.9 | 6.32; 4.5 | 6.48; 4.6 |
| One large pair, old | 6.85; 8.9 | 7.56; 9.3 | 7.55; 8.5 |
| 1c916cd5 | 7.60; 7.6 | 7.67; 6.6 | 7.75; 7.5 |

The old release's first run had a contended host. The small pairs' rates are within the old range, but their cores idle 2 to 4 points more in every run, which we did not explain. The large pair is 1 to 3% faster in the quiet runs.
The yield points' own gain was not timed.

## Twelve pairs

20 scans/s for 300 s with a deadline of 30 s. Two fleets ran at once, and exchanged the releases in each round. *New* is 1ffab35a.

| Round | Release | Results; requests | Late or refused | p50, s | Server's core-s per scan | Pool, first; last quarter | Stolen, %: mean; highest |
|---|---|---|---|---|---|---|---|
| 1 | Old | 5,386; 6,237 | 2,804 | 2.81 | 1.74 | 101; 4 | 6.5; 16 |
| | New | 5,467; 6,237 | 3,013 | 2.95 | 1.48 | 129; 35 | 9.9; 37 |
| 2 | Old | 5,270; 5,986 | 3,257 | 3.17 | 1.76 | 107; 27 | 8.8; 19 |
| | New | 5,411; 5,986 | 2,801 | 2.93 | 1.58 | 126; 97 | 8.0; 31 |
| 3 | Old | 5,216; 5,942 | 2,866 | 2.93 | 1.81 | 104; 25 | 10.1; 35 |
| | New | 5,790; 5,942 | 1,767 | 2.70 | 1.52 | 120; 68 | 7.7; 26 |

**The goal is missed: both releases were overloaded**, so 10 pairs were not tried. A scan costs 10 to 16% less CPU time than before.

| What stands in the way | The measurement |
|---|---|
| The cores | A scan takes 1.5 core-s of the server, 0.4 of the tunnel and the kernel, and the host steals 0.2. That allows 1.9 scans/s per pair. A pair's faster machine waits for its slower one, which leaves 16 to 19% idle, and 1.5 to 1.6 scans/s |
| The latency near that rate | A typical scan shares its pair with 6 or 7 others, and takes 2.7 s without any wait in the client |
| **A backlog lowers the rate**, in both releases | In round 1, the fleets served 13 scans/s while nearly all requests were late, and 17 to 20 otherwise. The new one then had nearly full pools, and was 31% idle. Late scans may fill only half of the slack, also while new ones yield to them. Not tried: the whole slack while they yield |

## Twenty models

8 pairs with 6 GiB per server, 3.2 scans/s with Zipf demand, for 160 s. Two fleets exchanged the releases, and a third served one model. *New* is bb7e54aa. No request failed.

| p99, s; server's core-s per scan; mean stolen time, % | Seed 911 | 912 | 913 |
|---|---|---|---|
| Old, 20 models | 5.42; 2.48; 11 | 4.39; 2.85; 12 | 4.30; 3.87; 8 |
| New, 20 models | 6.45; 2.08; 14 | 4.67; 1.94; 9 | 4.21; 1.90; 8 |
| New, one model | 3.15; 1.63; 8 | | 3.09; 1.76; 6 |
| Old, one model | | 3.16; 1.93; 5 | |

Twenty models cost 1.28 and 1.08 times one model's CPU time, against a goal of 1.2. Their triples fell in each run, by at most 12 per pair. **The p99 is missed, and no better than before.** One model missed it too on these hosts.
A model has two or three pairs, so it cannot avoid a slow one: in the first run, the pairs whose hosts stole 17 to 36% had means of 3.5 to 4.3 s, and still got over two thirds of the median pair's scans.

## Sixty-four pairs

One run of bb7e54aa at 20 scans/s for 200 s, with full pools throughout, and 1.11 accepted attempts per scan. After 110 s, 21 pairs were cut off silently. No request failed. The old release did not run.

| Period | Scans | p50; p99; slowest, s | Stolen on the 43 remaining pairs, %: mean; highest |
|---|---|---|---|
| Before the loss | 2,149 | 2.00; **2.78**; 3.63 | 7.1; 30 |
| From 3 s before it to 5 s after it | 140 | 2.23; 3.89; 3.93 | |
| After it | 1,672 | 2.19; **3.74**; 5.09 | 9.7; 27 |

**The 3 s hold before the loss, and are missed after it.** The p99 was 3.1 to 3.4 s in the first 30 s, and 3.8 to 3.9 s later, when the hosts stole more.
Of 105 late scans outside the failover, 64 had a second attempt. In a sample of seven it had started after 0.8 to 1.7 s, and a scan needs 2 s on these hosts. Fewer flights would give it time.

Three alternations of 64 pairs exceeded the budget. So the same machines then ran as four fleets of 16 pairs, at the same rate per pair, for 170 s. Two had each release, and they changed places in a second round.

| Each cell has two fleets | Round | p99, s | Late of 738 or 949 | Accepted attempts per scan | Core-s per scan | Mean stolen time, % |
|---|---|---|---|---|---|---|
| Old | 1 | 2.84; 2.68 | 4; 2 | 1.02; 1.02 | 2.18; 2.22 | 5.6; 4.6 |
| New | 1 | 2.65; 2.81 | 2; 2 | 1.08; 1.09 | 1.73; 1.77 | 7.0; 6.6 |
| Old | 2 | 2.97; 2.85 | 7; 6 | 1.03; 1.02 | 2.02; 2.07 | 5.5; 4.9 |
| New | 2 | 3.02; 2.79 | 10; 1 | 1.11; 1.05 | 1.80; 1.78 | 7.6; 5.0 |

**These runs show no gain in the p99 on real contended hosts**, but only less CPU time. The new fleets had more stolen time on average in both rounds, also after the exchange. The pings' wake-ups may cause that; we did not examine it.
