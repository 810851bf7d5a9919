# Running on separate machines

The final figures of release 0.1.0 are in [their own entry](fleet-figures.md). This entry has what we tried on the way, and what went wrong.

## The first round

The steady run used commit `c1ef346`, the other 64-pair runs `93c44b0`, and the random faults `b615d55`. The p99 was 2.07 s
both steady and through the faults, 3.40 s with one mask per scan, and 2.78 s at 101 scans/s on 62 pairs. Six idle scans
took 1.66 to 2.07 s. Under random faults, 0 of 104 retried scans took over 5 s, and 7 of 84 with one mask per scan.

## One pair first

An idle scan took 1.87 to 1.93 s between two sites, against 1.5 s through the shaper. We suspected TCP: slow start after
idle, or BBR's pacing of a bursty flow. Four scans each, 0.9 s apart:

| Congestion control | Slow start after idle | Connections | Dealers | Latency, s |
|---|---|---|---|---|
| BBR | on | 4 | stopped | 1.65 to 1.75 |
| BBR | on | 16 | running | 1.80 to 1.91 |
| CUBIC | on | 4 | running | 1.69 to 1.81 |
| CUBIC | off | 4 | running | 1.69 to 1.76 |
| CUBIC | off | 4 | stopped | 1.71 to 1.80 |

The guess was mostly wrong. Slow start changed nothing, probably because ten 60,000-byte segments already hold a tile;
with an MTU of 1,500 it may still matter, and we did not measure that. More connections did not help. CUBIC looked 0.1 s
better when idle, but at 2 scans/s the two were alike (p99 3.69 and 3.86 s, both just after a restart; BBR had given
2.78 s earlier). We left the congestion control to the operating system. Under BBR, stopping the dealers gained 0.15 s:
a scan's admission orders a replacement bundle, whose 74 MB arrive during that scan's largest layers. Pacing the refill
is the next thing to try.

## What did not go as planned

- **The fault run hit no running scan.** At 0.3 scans/s a pair is idle most of the time, and four faults all missed.
  We added a run with more power losses, which hit one, and the random-fault runs, which hit many.
- **One mask per scan missed 3 s** (p99 3.40 s), although each pair ran at a sixth of its computed bound. Late scans were
  spread over 32 of 64 pairs, so it is not routing, and 25 of the 115 had been retried. Each admission also starts 39 MB
  of masked weights each way for a later scan. The engine ranks them below the running scan, but we believe that they
  queue in front of it in the kernel and the virtual network, where it has no say. We did not confirm this.
- **A cut between the sites fails running scans**, instead of delaying them. The session ends after 5 s of silence and no
  other pair is reachable before the 10 s deadline.
- **The silence before the idle scans was not timed**: at least 42 s, where we meant a minute.
- **Two machines disappeared** during the capacity runs. No request failed, and their logs went with them, so we cannot
  exclude that they ran out of memory. Earlier, no server had used more than a tenth of its machine's.
- **Capacity does not grow evenly.** The 4 pairs carried less per pair than the 16, and 64 no more than 4. Choosing among
  more pairs smooths the bursts; at 64, the dealers' networks were near their limit (2 bundles/s are 1.2 Gbit/s).

## The second round

New machines, with paced refills, one product per convolution and shared threads. The runs with 20 dealers and the first
two random-fault runs used `18d0401`. The capacity runs, the cut and the last random-fault run used the code of `57a0462`.

**The medians held or fell, and every tail got worse.** With one mask per scan, p50 went from 2.02 to 1.60 s, and p99 from
3.40 to 3.57 s. The rounds were not alternated on one set of machines, so we cannot tell a regression from worse machines.
What changed is where the late scans are: 14 pairs instead of 32, and largely the same ones in every run. Pair 36 had a
median of 3.0 s at 105 scans/s, and still got 73% of an average pair's scans. Clients compare counts of running and queued
scans, which says little when most pairs run one or none. Routing on a reported latency is the next thing to build. Its
estimate must decay, or an avoided pair never returns.

**A cut crashed the client.** Both load generators died with a segmentation fault, 7 and 13 s into the first cut. The
pair pool sorted its unready pairs by `now - last_ready_time`, and read the clock in each comparison. The order then
changed during the sort, whose insertion loop ran off the front of the array. The simulated clock stands still within a
task, so no seed could show it, and the local cuts have two pairs. A gateway has the same pool. The sort now uses the
stored time, and a test gives the client a clock that advances between readings. The other sorts' keys read no clock.

**The first scan.** Four pairs were restarted five times, with BBR and CUBIC in turn, and got three scans 44 s later:

| Median and range of 10, s | First scan | Second scan |
|---|---|---|
| BBR | 1.92 (1.80 to 2.32) | 1.72 (1.60 to 2.01) |
| CUBIC | 1.84 (1.72 to 2.51) | 1.67 (1.61 to 2.17) |

In six traced first scans, five lost 0.08 to 0.13 s in the first three flights, and one 0.3 s. Their tasks took 30 to 70 ms
more CPU time in all. That fits TCP's initial windows and first touches of memory, which we did not separate. The larger
effect is the machines': one pair's evaluation took 1.41 s in one minute and 1.77 s in another, spread evenly over its
flights, with equal task times. Warming the connections would therefore not secure 2 s, and was not built.

**A restarted pair at one mask per scan** ran some scans for 12 s in a local run. After a session's first result its mean
latency equalled its minimum, so it counted as unloaded and could start its whole queue on masks that were not open. It now
waits for eight results. We expected that to cure the slow failovers, and it did not: 14 of 95 took over 5 s before, and 17
of 111 after, on other machines and with one dealer lost. Nearly a quarter of all scans were late in the first of those
runs, so 5 scans/s is above the capacity of 8 such pairs, and not 60% of it.

The ledgers of the 64 pairs were not audited in these runs.

## After routing by latency

We built [that routing](client-routing.md#avoiding-slow-pairs), and did [warm the connections](first-scan.md) after all. The 64
pairs were not run again, so their misses stand. At `67c4116`, 12 pairs on 2-core machines show the routing at work: a pair with
35 ms more delay got 4 scans where an equal share is 90. Among the others, those with a median near 1.6 s got 106 to 129, and
those near 2.0 s got 68 to 79.

With one mask per scan, the same 12 pairs had a p99 of 2.99 s, and one more late scan would have missed. Two pairs had all four
late scans, at medians of only 1.56 and 1.58 s. So these are brief stalls, which no reported mean predicts. One other 2-core pair
had a p99 of 2.13 s at 0.31 scans/s (20 scans) and of 4.14 s at 1.08 (78). A second attempt for a scan that falls behind would
cover such stalls, at the price of a bundle; it is not built.
