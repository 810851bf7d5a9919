# Background traffic

## Problem

With one weight mask per scan (K = 1), p50 was 3.8 s through the shaper with the link 32% idle, and separate machines
missed 3 s at 0.31 scans/s per pair. Each admission starts 39 MB of F each way and 74 MB of corrections, both for a later
scan.

We joined both servers' traces, and measured each scan frame from one engine to the other. The minimum is 15 ms.

| Before any change | p50, ms | p90, ms | p99, ms | Retransmitted bytes |
|---|---|---|---|---|
| Shaper, K = 1, 1.65 scans/s | 22 | 32 | | |
| Separate machines, K = 1, one scan, the slower direction | 18 | 110 | 256 | 9 to 11% over the run |
| Separate machines, K = 4096, one scan | 17 | 22 | 32 | 0.7% over the run |

In the engine a scan's frame waited only 1 to 2 ms, so the priorities worked, and the delay arose below them. Through the
shaper, F filled the buffers of all four connections. On separate machines it caused loss: `ss -ti` showed that BBR never
left its startup phase (pacing gain 2.89, application-limited). Each connection sent at 2 Gbit/s with a window of 10 MB
into a path of 1.16 Gbit/s, and a scan's frame then waited for F's retransmissions.

Wrong guesses: mask tasks did not block the workers (p99 1.3 ms, although the longest took 97 ms), and no traced scan
waited for its own F.

## Options

Through the shaper: K = 1, 1.65 scans/s for 60 s, the same arrivals, 2 cores per server on a shared machine, one run each.

| | p50, s | p99, s |
|---|---|---|
| Before | 2.34 | 4.45 |
| Pacing by need alone | 2.03 | 3.42 |
| A separate connection for F alone | 1.68 | 1.92 |
| **Both** | 1.74 | 2.17 |

The shaper shares its link fairly between connections, so a connection suffices there. Separate machines have one queue
for all connections and for the dealers, which is what pacing is for. At K = 1 we did not separate the two there. One
pair, 4 cores per machine, 30 ms, 50 s of arrivals:

| | Idle, s | p50, s | p99, s |
|---|---|---|---|
| K = 1, 0.5 scans/s, before | 1.98 to 2.24 | 2.26 | 3.70 |
| The same with both changes | 1.74 to 1.85 | 1.78 | 2.71 |
| K = 1, 1.45 scans/s, both, and one product per convolution | 1.62 to 1.81 | 2.03 | 2.34 |
| K = 4096, 2.05 scans/s, before | 1.66 to 1.76 | 1.76 | 2.55 |
| The same, paced | 1.54 to 1.73 | 1.76 | 2.05 |
| K = 4096, 2.87 scans/s, before | 1.58 to 1.71 | 1.76 | 3.30 |
| The same, paced | 1.58 to 1.76 | 1.72 | 2.53 |

Retransmissions at K = 1 fell below 1%. The first scan, 75 to 80 s after the servers' start, took 1.80 and 1.86 s, and
1.71 and 1.75 s at K = 1. It took 1.81 s without pacing, so the expected idle gain of 0.15 s did not appear.

Not built: a window that follows the queueing delay. It needs acknowledgements, reacts to a busy CPU, and cannot limit
the dealers. The pool's level is known without a measurement.

## Details of the pacing

- **Only slow refills are paced.** The first version paced at any rate. At 4.3 scans/s through the shaper that cost
  0.1 s of p99 (2.54 and 2.44 s against 2.45 and 2.31 s) and 7% of the dealer's CPU time. With no pacing above
  600 Mbit/s, p99 was 2.48 and 2.38 s against 2.47 and 2.39 s. The maximum supply over 1 Gbit/s dealer links did not fall
  (3.6 scans/s paced, 3.5 unpaced).
- **A pair's paced bundles are generated one at a time**, because each holds the dealer's memory until it is complete.
- **The follower needs no message** about F's due time: it sends whenever it has received more than it has sent.
- A mask's credit window fell from 16 to 8 MiB, which saves 16 MiB per pool slot at K = 1. It was not measured alone.

## Built and removed

K = 1, 1.4 scans/s for 60 s on separate machines, in two alternating rounds. The machines' drift exceeds every difference.

| | p50, s | p99, s |
|---|---|---|
| CUBIC on the background connection | 1.84; 1.64 | 3.32; 2.20 |
| Corrections to the region with fewer outstanding orders | 1.97; 1.73 | 4.31; 2.78 |
| Both | 2.20; 1.68 | 15 of 84 refused; 2.89 |

CUBIC on *all* of the servers' sockets was better than BBR in three runs of 50 s (p99 2.12 against 2.70 s, 2.07 against
2.34 s, 2.18 against 2.53 s), equal in a short one, and worse in an overloaded one. We leave the choice to the operator:
these machines have a 60,000-byte MTU, which hides CUBIC's slow start after an idle period.

## Runs that failed

Every 3-minute run on these machines missed 3 s. The follower received only 0.5 to 0.6 Gbit/s from its dealer, the leader
1.1 to 2.5 (BBR's rates). For long periods the follower's frames took a mean of 48 ms at only 50 MB/s, while the
other direction took 17 to 21 ms. We suspect that machine's host, and did not prove it. The limit on running scans then
fell to 2 at K = 1. These runs precede the limiter's adaptation to a slower link.

| K | Scans/s | Build | p50, s | Refused |
|---|---|---|---|---|
| 1 | 1.4 | Paced | 2.15 | 30 of 259 |
| 1 | 1.1 | Paced, with overload shedding | 3.66 | 63 of 194 |
| 4096 | 3.0 | Paced | 2.23 | 4 of 544 |
| 4096 | 3.0 | Unpaced | 3.82 | 37 of 544 |
| 4096 | 2.5 | Paced, with overload shedding | 2.45 | 36 of 450 |
| 4096 | 2.5 | Before | 3.91 | 35 of 450 |

At 3.4 scans/s the pool emptied while scans still ran in 1.6 s: the limit is then the bytes that a server receives.

## Final code, through the shaper

2 cores per server, K = 1: 1.42 s idle; p50 1.58 s and p99 1.77 s at 1.51 scans/s for 180 s; p99 3.78 s at 1.89 scans/s.
Under overload the link was idle for 50, 46, 15 and 5% of four runs. The shaper shared one core with the load generator,
and the host took 10 to 26% of that core in the last two. One connection with a short queue is sensitive to such delays.
