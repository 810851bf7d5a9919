# Where the fleet's time goes

## Questions for separate machines

On separate machines, no number of pairs held 20 scans/s at a p99 of 3 s, and [no scan had been traced](failures-at-the-peak.md#separate-machines).
One machine holds three pairs of 4 cores, and does not show the miss. Three clusters answered these questions:

1. With 16 pairs at 20 scans/s: which phase of a request grows under load, and which one makes the slowest 1% slow?
2. What is the fewest pairs that hold 3 s with level pools, and what binds there?
3. Does half as many again survive the loss of a third? Does the backlog of a cut of 60 s drain within 120 s?
4. Do 8 pairs with 6 GiB serve 20 models, and do 2 pairs serve live scans during a flood of DenseNet-121?
5. Do 64 pairs with 400 hospitals keep the rate per pair, and recover from a cut?

## Method

Each server has a virtual machine with 4 Zen 3 cores (family 25) and 16 GiB, and the two sites are 30 ms apart. The machines' packets of 60,000 bytes pass through
tunnels that use their cores. **Their hosts are shared: they stole 7% of a median machine's time, and up to 40% of one's.** One more machine sends ResNet-18 studies of one to three scans from
40 Zipf hospitals. Every result was compared with the reference, and all were exact.

A server divides each scan's time into [phases](../docs/reference/monitoring.md#phases), and `bench/fleet/tabulate_phases.py` joins them with the load's history by the bundle id.

| Way to get the phases | Verdict |
|---|---|
| The engine's trace | It holds 200,000 events, so only seconds of one loaded pair |
| The critical path | It leaves the server at every flight, so it needs both servers' clocks to within a millisecond |
| In the output share's message | It changes the client protocol, and tells a hospital more about the other hospitals' load |
| **Each instant counts for one phase; a counter and a debug line** | Two reads of the clock per dispatch. Work off the critical path hides some waiting for the partner |

### The limits

| Limit | How it is counted | Value |
|---|---|---|
| A scan's latency | 91 flights of 15 ms. The admission adds 5: to the follower, its announcement, the proposal, the acceptance and the reply | 1.44 s |
| With its bytes | 35.6 MB online at 1 Gbit/s, mostly on the critical path (`twinfer model inspect`) | 1.70 s |
| Pairs for 20 scans/s, by the link | 53 MB each way with the 4 MiB table; 42 MB with the 32 MiB table | 8.5; 6.7 |
| By the server's CPU time | 2.0 to 2.1 core-s per scan with level pools, on 4 cores | 10.3 |
| With the tunnel and the stolen time | 2.57 core-s per scan for the whole machine, and 0.35 stolen | 14.6 |

## The first table

`ac00d4e9`, 16 pairs, 20 scans/s for 80 s, one run: **p50 2.61 s, p99 4.30 s**, against the limit of 1.70 s. 333 of 1,660 scans were late, and the pools fell by 30%. Only the servers' pacers limited
the link. *Idle* is the typical one of 40 scans at 1.5 scans/s, *typical* is the mean from the 45th to the 55th percentile, and the last three columns rank the pairs by their means.

| Phase at the leader, s | Idle | Typical | Slowest 1% | Pairs: 50% | 90% | Last |
|---|---|---|---|---|---|---|
| Wait in the client, and earlier attempts | 0.000 | 0.005 | 0.153 | 0.005 | 0.020 | 0.023 |
| Upload and reply | 0.031 | 0.030 | 0.037 | 0.029 | 0.034 | 0.039 |
| Wait for the follower's share | 0.024 | 0.028 | 0.034 | 0.028 | 0.030 | 0.031 |
| Two ledger syncs and a round trip | 0.048 | 0.046 | 0.075 | 0.050 | 0.064 | 0.079 |
| Compute | 0.143 | 0.155 | 0.240 | 0.155 | 0.227 | 0.270 |
| Wait for the event loop | 0.045 | 0.081 | 0.210 | 0.083 | 0.177 | 0.202 |
| Wait for a worker | 0.048 | 0.126 | 0.261 | 0.119 | 0.185 | 0.195 |
| **Wait for the link** | 0.100 | **0.527** | 0.943 | 0.514 | 0.643 | 0.693 |
| **Wait for the partner** | 1.366 | 1.592 | **2.604** | 1.828 | 2.041 | 2.057 |
| Output checks | 0.003 | 0.018 | 0.028 | 0.014 | 0.027 | 0.031 |
| Latency | 1.808 | 2.607 | 4.584 | 2.697 | 3.303 | 3.419 |
| Other scans on the pair | 0 | 3.5 | 2.4 | 3.0 | 4.1 | 4.2 |

No scan waits for a bundle at a server: it is refused, and its client tries another pair.

| Share of a machine's 4 cores, % | 50% of the machines | 90% | Highest | The last pair: leader; follower |
|---|---|---|---|---|
| The server | 49 | 56 | 59 | 22; 22 |
| Its generation tasks; its scans' tasks (both with preemptions) | 42; 7 | 54; 8 | 56; 8 | 32, 17; 3, 3 |
| Tunnel, kernel and other processes | 13 | 16 | 16 | 5; 6 |
| Stolen by the host | 7 | 19 | 38 | **38**; 8 |
| Waiting for the disk | 0.06 | 0.08 | 0.13 | 0.13; 0.06 |
| Idle | 30 | 52 | 64 | 35; 64 |
| The server's threads in the run queue | 16 | 22 | 24 | 14; 5 |
| Sending, as a share of 1 Gbit/s | 52 | 65 | 70 | 20; 19 |
| TCP's round trip, ms (33 when idle) | 36 | 41 | 44 | 42; 44 |

- **The typical scan** loses 0.8 s to the load, and half of that waiting for a link that is half idle. TCP's windows were open. The pacer runs only 1 ms ahead, so each late turn of the event loop is lost link time.
- **The last ones were last because of a slower machine**, and not more work: they shared their pair with fewer scans than the typical one. The hosts of the two slowest pairs stole 38% and 28%. Each of 91 flights
  wakes a tunnel and a server on both machines, so a round trip of 43 ms instead of 30 costs 0.6 s. Even idle, those pairs took up to 2.7 s. Clients gave them a third to a half of the median pair's scans.
- **The retries** were 155 refusals, which cost a round trip each, and 78 second attempts that lost.

## What was tried

A temporary build read its constants from a file, which changed every 15 s during one load of 17 scans/s on 16 pairs. So the variants alternated on the same machines, with the same arrivals
in each round. From here on, the network also caps each machine at 1 Gbit/s. The cells are over all rounds, and the last column has each round's mean.

| `ac00d4e9`, 3 rounds, 575 scans each | p50; p90; p99, s | Late | Waits for the loop; a worker; the link; the partner, s | Means, s |
|---|---|---|---|---|
| Unchanged | 2.71; 3.45; 4.56 | 133 | 0.10; 0.13; 0.42; 1.84 | 2.70, 2.64, 3.08 |
| The pacer runs 8 ms ahead instead of 1 | 2.65; 3.00; 3.61 | 59 | 0.09; 0.15; 0.05; 2.09 | 2.71, 2.57, 2.72 |
| Generation never takes the last core beside a scan | 2.63; 3.31; 4.21 | 117 | 0.10; 0.14; 0.36; 1.79 | 2.35, 2.74, 3.01 |
| Threads wake after 0.1 ms of backlog and 2 ms of stall, for 10% more CPU time | 2.55; 3.11; 4.41 | 75 | 0.10; 0.15; 0.36; 1.74 | 2.89, 2.46, 2.59 |
| **Generation on its own threads with `SCHED_IDLE`**, for 4% more | 2.46; 2.80; 3.45 | 23 | 0.07; 0.07; 0.29; 1.79 | 2.42, 2.58, 2.46 |
| That, and the pacer 8 ms ahead | 2.57; 2.86; 3.28 | 26 | 0.08; 0.09; 0.04; 2.09 | 2.56, 2.58, 2.61 |

So the product's part of the delay was **generation, which a scan's tasks and the pacer could not preempt**. A longer lead only moved the queue into the network, where no frame overtakes another.
Reading the whole wait for the link as the pacer's fault was a wrong guess: about two thirds of it is the other scans' bytes.

| Other machines, 4 rounds, 810 scans each | p50; p90; p99, s | Late | Retried | Means, s |
|---|---|---|---|---|
| Before | 2.73; 3.44; 4.75 | 225 | 89 | 2.72, 2.70, 2.71, 3.10 |
| Generation's tasks yield to the link and to scans (a draft of `0ed62383`) | 2.56; 3.06; 3.94 | 101 | 93 | 2.51, 2.41, 2.82, 2.70 |
| **Also, a report of lag ends** | 2.50; 2.95; 3.61 | 61 | 43 | 2.48, 2.46, 2.59, 2.63 |
| That with `SCHED_IDLE` instead of the yield points | 2.46; 2.90; 3.37 | 56 | 41 | 2.49, 2.40, 2.53, 2.58 |

The variants ran in this order, so one could inherit the previous one's penalties and queue. The yield points give nearly all of the kernel's preemption. They are in the product, because any other busy process would starve a
thread with `SCHED_IDLE`, also while it holds a lock.

**Reports of lag.** Of 194 second attempts in 4,182 requests, 173 lost, and half of those had started over 1.9 s after the first attempt. A scan that had once lagged was reported until its end, and its
client sent the copy whenever a pair had spare capacity. A report now ends once the scan would beat a new attempt. The fleet model's tails did not change.

| Not kept | Result |
|---|---|
| Generation pauses while 4 scans run (16 scans/s, 3 rounds of 25 s) | p50 2.22 against 2.39 s, and 19 late scans against 51. But the servers then used 20% less CPU time, and the run's pools fell by 40%: the gain was borrowed. One task beside 3 scans gave 2.18 s, and 27% less |
| 75 flights instead of 91, by `round_trip_ms = 38` in `[link]` | The wait for the partner fell by 0.2 to 0.4 s, and those for the link and the cores rose by 0.16 s. The net gain of 0.06 to 0.24 s is uncertain: the two fleets shared the machines, and one's refill ran into the other's turn |
| Other costs in the router | Not built. The 13 busiest pairs had means of 2.45 to 2.66 s with 64 to 213 scans, so the load already follows their speed. The scans ahead and the pair's last 8 s of latencies together explain only 16% of the variance |

## The second table: 64 pairs and 400 hospitals

`ddf27ef5` has both changes. Four machines sent the scans, in one run with three steps of 50 s. The pools stayed at 139 to 144 of 144 bundles and triples.

| Scans/s; per pair | Scans | p50; p99, s | Late |
|---|---|---|---|
| 22; 0.35 | 1,110 | 2.02; 3.59 | 2.6% |
| 40; 0.63 | 2,004 | 2.14; 3.32 | 2.0% |
| 60; 0.94 | 3,016 | 2.33; 3.49 | 3.2% |

| Phase at the leader, s | 22 scans/s: typical | Slowest 1% | Pairs: 50%; 90%; last | 60 scans/s: typical | Slowest 1% | Pairs: 50%; 90%; last |
|---|---|---|---|---|---|---|
| Wait in the client, and earlier attempts | 0.00 | 0.00 | 0.00; 0.04; 0.09 | 0.00 | 0.77 | 0.00; 0.04; 0.07 |
| Upload and reply | 0.03 | 0.04 | 0.03; 0.05; 0.10 | 0.03 | 0.06 | 0.03; 0.04; 0.06 |
| Wait for the follower's share | 0.02 | 0.04 | 0.02; 0.03; 0.06 | 0.03 | 0.03 | 0.03; 0.03; 0.04 |
| Two ledger syncs and a round trip | 0.05 | 0.12 | 0.05; 0.08; 0.16 | 0.05 | 0.06 | 0.05; 0.06; 0.11 |
| Compute | 0.15 | 0.22 | 0.15; 0.20; 0.44 | 0.15 | 0.18 | 0.15; 0.18; 0.27 |
| Wait for the event loop | 0.04 | 0.11 | 0.05; 0.07; 0.28 | 0.06 | 0.10 | 0.06; 0.08; 0.19 |
| Wait for a worker | 0.04 | 0.09 | 0.05; 0.06; 0.14 | 0.06 | 0.09 | 0.06; 0.08; 0.13 |
| Wait for the link | 0.15 | 0.20 | 0.15; 0.19; 0.35 | 0.26 | 0.27 | 0.25; 0.30; 0.43 |
| Wait for the partner | 1.53 | **3.37** | 1.60; 2.07; **3.62** | 1.69 | 2.40 | 1.72; 2.02; **3.31** |
| Latency | 2.02 | 4.19 | 2.12; 2.61; 4.25 | 2.34 | 3.95 | 2.39; 2.69; 4.10 |

| Share of 4 cores, % | The server | Others | Stolen | Disk | Idle | Run queue | Sending, of the link |
|---|---|---|---|---|---|---|---|
| 22 scans/s: 50%; 90% of the machines | 18; 26 | 6; 9 | 4; 11 | 0.03; 0.05 | 70; 82 | 5; 9 | 13; 23 |
| The three last pairs' worse machines | 10, 10, 4 | 3, 3, 4 | **28, 26, 25** | 0.03, 0.06, 0.03 | 59, 61, 66 | 7, 7, 2 | 4, 4, 2 |
| 60 scans/s: 50%; 90% | 50; 64 | 13; 18 | 4; 16 | 0.04; 0.07 | 31; 59 | 19; 25 | 40; 55 |

**The bottleneck had moved: the p99 no longer followed the load.** About five pairs had a slow host for minutes, and took 3.3 to 5.4 s for a single scan. A pair's penalty and idle latency expired after 20 s, so it then
looked like the best one. The histories show two or three scans on each of them every 26 s, nearly all late. That costs the same number of scans at any load, so more pairs made it worse. The fleet model had not shown it, since it has one fault at a time
and its slow pairs get second attempts that win.

| Option | Verdict |
|---|---|
| A fixed lifetime of 160 s | One hiccup would take a healthy pair out of a full fleet for minutes |
| Trials with a canary or a second attempt | It needs one client to own the trial, and `infer` and `load` have no canaries |
| A penalty from TCP's round trip | It costs no scan, but the slow pairs' 41 to 49 ms overlap a busy healthy pair's 40 |
| **The lifetime doubles with each trial that misses the target, up to 160 s** | Only the leader changes. One timely scan restores 20 s, and takes back one doubling |

`4816035b` has it. It alternated with `ddf27ef5` on 32 pairs at 20 scans/s, for 145 s from a restart each, with the same arrivals in each column. The two also differ by that half hour's other merges. The pools ended within 8% of their start, or above it.

| p50; p99, s; late scans; mean stolen time | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| With the backoff | **2.07; 2.95**; 26; 5.2% | 2.30; 4.00; 139; 8.0% | 2.46; 4.32; 306; 10.7% |
| Without | 2.29; 3.93; 110; 8.2% | 2.18; 3.41; 76; 7.0% | 2.29; 4.50; 182; 9.6% |

**These runs show no gain.** The p99 follows the stolen time in both builds, and the backoff had more late scans in two of three columns, in which its hosts were also busier. On these machines, slowness came and went, and a run had time for only two doublings.

So one more run had both builds at once, on every other pair of 32, and three pairs of each got 45 ms more round trip. It had 16 scans/s for 290 s.

| The three slow pairs | Scans sent to each | Late |
|---|---|---|
| Without the backoff | 27, 25, 27 | 75 |
| **With it** | 8, 6, 7 | 21 |

It removes 72% of the late scans of a pair that stays slow, and more in a longer run. It does nothing against slowness that comes and goes.

## The fewest pairs

**No size held 20 scans/s at 3 s in every run, so the goal of 8 pairs is missed.** 32 pairs held it in one of three runs of the final policy, with level pools. The 21 that remained after a loss did not.

| What stands in the way | The measurement |
|---|---|
| CPU time: below about 16 such pairs, the pools fall | A pair saturates at 1.1 to 1.25 scans/s. A scan takes 2.1 to 2.2 core-s of the server, mostly for generation, 0.5 of the tunnel and the kernel, and the host steals 0.3 to 0.6. Eight pairs have 1.6 in all |
| The link: 8 pairs would fill it with the small LPN tables | 49 to 53 MB per scan are 980 to 1,060 Mbit/s at 2.5 scans/s |
| 91 flights: each millisecond of round trip costs 45 ms | The wait for the partner is 75% of the typical scan and 80% of the slowest 1% at 22 scans/s. A machine whose host steals a quarter of its time misses 3 s with a single scan |

The typical scan is within 1.2 to 1.5 times the limit of 1.70 s, and the p99 within 1.7 to 2.6 times. Waits for a worker and the event loop are now 0.09 to 0.12 s, so little remains for scheduling. Fewer flights, dedicated cores and
fewer OTs would gain more. All these machines were Zen 3, on which an OT takes up to twice as long as on Zen 5.

## Failures and many models

The goals' rates assume pairs that saturate at 2.5 scans/s, which is twice what these did. Each row is one run unless it says otherwise.

| Case | Result | Goal |
|---|---|---|
| The silent loss of 11 of 32 pairs at 20 scans/s (the two builds above) | None of 1,988 requests failed. The scans around the loss took at most 5.97 s. p99 3.61 s before and 4.14 s after, and the pools fell by 17% | No failure and the 10 s are met. **The p99 is missed** |
| A cut of 60 s: 64 pairs, 400 hospitals, 46 scans/s (`ddf27ef5`), or two thirds of the 69 at which they then drained | None of 15,299 requests failed. Every pair had a result after 15.6 s. The backlog was gone after 136 s. New scans from 15 s on: p50 2.46, p99 5.74 s. No server's memory grew by over 0.2% | No failure and the memory are met. **The 15 s, the 120 s and timely new scans are missed** |
| A cut of 60 s: 6 pairs, 5.9 scans/s, or 79% of their 7.5 (`ac00d4e9` with `SCHED_IDLE`) | None of 1,408 failed. 9.4 s; 186 s. New scans: p50 2.69 s, and 31% late | The same, but the 15 s are met |
| 20 models with a rollback version each: 8 pairs with 6 GiB, 3.2 scans/s, three runs of 200 s (`4816035b`) | All 1,907 have results. p50 2.43, 2.44, 2.86 s; p99 5.77, 4.63, 6.69 s. The rarest model: median 2.54 s, 7 of 26 late. At most 5,664 MiB resident | **Missed** |
| Two pairs at half of the goal's rates, two runs of 300 s (`4816035b`), without a flood | ResNet-18: p50 2.87 and 2.95 s, p99 4.8 s. DenseNet-121: all 11 within 15.3 s | ResNet-18 is **missed**, and DenseNet met |
| The same during a flood of DenseNet-121 | ResNet-18: p50 4.00 and 2.75 s, p99 28.5 and 4.65 s. Live DenseNet: 16 of 21 over 20 s, of which one was refused. The flood: 0.10 and 0.17 scans/s | **Missed**, except for the flood's rate |
| A year of usage counters on 8 local pairs | `usage --archive` has a peak of 125 MiB. It takes 57 s at first, and then 11 s, on busy cores | Met |

- **The cuts** drain at the pairs' capacity, so their times follow from the load: 3,656 scans with 23 per second to spare. The one process of each client machine, with 100 hospitals, filled a core meanwhile.
- **Twenty models** have two pairs each, whatever their demand, and the activation warned that the last one did not fit. So a client cannot avoid a slow pair: one had a mean of 3.9 s, and the best of 2.5 s. In the second run, a typical scan
  waited 0.01 s in its client, and the slowest 1% waited 3.8 s for the partner. A scan cost 3.5 core-s instead of 2.2, and we did not find out why.
- **DenseNet-121 had a pool of one bundle** in a first run at 70% of the rates, since ResNet-18's 48 bundles took all of the slots' memory. Even without a flood, a study's third scan took 24 and 32 s. A slower model now keeps the bundles of one study, in at most a third of that memory,
  so that ResNet-18 has fewer. In the later runs no such scan took over 15.3 s, at a lower load.
- **A flood still wins too much.** It takes each bundle of the slow model when none of its scans is running, so a live study waits for up to its deadline of 30 s. In the first run, the hosts stole a third of one machine of each pair, and the flood's
  generation helped to empty ResNet-18's pool. Not built: bulk scans of a slow model that start only from a full pool.
