# Keeping results timely under overload

## Problem

At three times its capacity a pair served 6.2 scans/s, but only 1.5 within 3 s. Its memory rose by 1.38 times, and with one
weight mask per scan (K = 1) a flood pushed the other hospitals' p99 to 4.35 s.

## A simulation to tune on

A real run takes 4 minutes and 7 cores. `simulated_load_test` runs the production servers and clients on ResNet-18's graph
with 1/64 of its elements, over 16 Mbit/s, in 15 core-seconds. Before any change it showed the same faults: 28 running scans
(real: 30), a pool of 53 (31), and a p99 of 4.14 s at K = 1 (4.35 s). Its send queues are not scaled down, which mattered
twice below. Figures are simulated, from one seed, unless they say otherwise. "Flood" is one hospital at 2.5 times the
capacity beside the rest at 0.5, and "all" is 39 uneven hospitals at 3 times.

## Who is refused, and when

| Option | Verdict |
|---|---|
| Newest first within a hospital | The previous design. Most of 39 hospitals have only overdue attempts at their turn |
| Newest first across hospitals | Not built. The excess learns of its refusal only at its deadline, and a client with a fixed concurrency starves its own oldest scans |
| A short queue timeout, always | Not built. It refuses bursts |
| A short timeout once the queue has stood for a while, as in CoDel | Not built. `infer` and gateways keep a standing queue on purpose |
| **A short timeout while new requests outnumber admissions, for hospitals above their fair share** | Chosen |

Retries must not count as new requests, and their latency runs from the first submission, so an attempt now carries its
request's age. The retry delay of 12 s outlasts the default deadline, so the client answers at once. A request with a longer
deadline has said that it prefers a late result, and waits. Rates alone gave false alarms at 89% of saturation (11 refusals
in 634), so the queue must also be long.

| Results within 3 s, per second | Flood | All | Others' p99 in the flood, s |
|---|---|---|---|
| Before (on a 6% slower link) | 3.64 | 0.56 | 2.64 |
| Refusals, with hospitals within their share 3 s ahead on the link | 4.98 | 4.00 | 2.33 |
| The same, 0.5 s ahead | 5.89 | 4.87 | 2.74 |
| 0.5 s ahead, and admissions paced | 6.00 | 5.22 | 2.71 |
| Not ahead, paced | 6.04 | 5.11 | 2.87 |
| 3 s ahead, paced, and a limiter target of 65% instead of 80% | 5.67 | 4.89 | 2.40 |
| **0.75 s ahead, the quietest hospital first, not paced** | 5.73 | 5.18 | 2.66 |

We expected pacing to matter, since scans finish in convoys. It gained 2 to 7% and was removed. The size of the priority
mattered more: a scan that everyone may overtake is late.

## Memory

Sizing the pool by admissions instead of attempts keeps it at 16 bundles. The limit swung because it grew by 15% per 100 ms
whenever the link looked idle, which it does during a convoy's last layers. Growth now also needs an idle link on average
over 2 s. With four connections the simulated queues hide congestion altogether, as a real network's buffers can, and the
limit still reached 26. So a late batch suspends the fast growth. A suspension of 9 s gave a cycle of 4, 16, 3 on a slow
link, and up to 51 late results of 250 over six link rates. A minute gives 10 to 17.

A fast pair is not slowed by this: 42 scans/s from a cold start have a p99 of 1.94 s (1.74 s before), with 70 running scans
within the scaled default memory limit.

## One mask per scan

A scan that waits for F while it runs cannot be refused, and makes the limiter cut the limit. On a busy pair it now waits in
the queue. But F's own connection cannot fill a fast link, so some scans must start without it. Two seeds each:

| A scan starts without its F | Others' p99, s | Within 3 s, all |
|---|---|---|
| Only on an idle pair | 2.67, 2.08 | 2.18, 2.22 |
| While the link is congested less than 10% of the time | 2.99, 4.56 | 1.78, 2.13 |
| While the mean latency is within 15% of the lowest | 3.55 | 1.78 |
| **Within 5%** | 2.67, 2.12 | 2.22, 2.20 |

Three more seeds of the last row gave 2.68, **3.25** and **4.34** s. With under 50 requests that p99 is the slowest one,
and their median is 1.7 s. We did not trace those two.

### The start of a flood

On real processes the others' slowest request took 3.50 s, and 4.95 s in a second run. That run's history, beside the leader's
gauges every 0.5 s, showed two causes, both in the flood's first 10 s:

1. The reserve applied only once 3 attempts were queued. A flood forms no queue until it has drained the pool, so the reserve
   was gone when it began to apply.
2. We had assumed that a latency within 5% of the lowest means a link with room. But F's own connection keeps the latency low on
   a full link. The leader started its whole queue without F, and those scans took up to 6.7 s.

Now a hospital that sent most attempts, and more than half a pool of them, never gets the reserve. Scans that start without F
have their own limit, which they raise only by finishing while the latency is still low. The others' slowest request beside an
evenly spaced flood, at 3 scans/s in all, over 12 seeds:

| | s |
|---|---|
| Before | 2.08 to 4.97 |
| The earlier reserve, and one unopened mask at a time | 1.86 to 4.30 |
| **The earlier reserve, and a limit of twice the number that finished fast** | 1.86 to 2.24 |
| Three times | 1.86 to 2.77 |
| The earlier reserve, and no scan without F on a busy pair | 1.79 to 1.86 |

One mask at a time failed because most of a mask has often arrived already. The last row would cap a fast link at what one TCP
connection carries, which the simulator does not show. The reserve alone improved 2 of 8 Poisson floods, by 0.4 and 1.3 s,
and worsened 2 of 16 shorter ones, by up to 0.7 s. Through the shaper at 10 Gbit/s and 6 scans/s, p99 was 1.63 s (before: 1.51 s, one run each).

`bench/faults/run_scenarios.py overload` then gave the others a p99 of 2.35 s at K = 1, and 2.72 s at the default. In the simulator, 8 of 12
Poisson floods still exceed 3 s, at up to 4.3 s. The two that we traced began with a burst of 15 scans, which wait behind F in
the unscaled send queues. A real burst of 12 scans gave 2.09 s.

## A limiter that collapsed

On separate machines the network slowed for 40 s, scans took 3 s even two at a time, and the limit stayed at 2, because the
unloaded latency was a minimum over all time. It is now measured again at the lowest limit. When the simulated round trip
rises from 30 to 70 ms, a pair still refuses half of its load for up to 40 s before it has adapted. Scans of 2.1 to 2.4 s
on a half-empty pair also lowered the limit, so such a batch now counts only above 3 s.
[A later change](concurrency-limit.md) removed those refusals.

## Real processes

`bench/faults/run_scenarios.py overload`, one run each, before the limiter's suspension, the 5% rule, the previous section's changes and the rule that a
hospital which sends most of the attempts is overtaken even without a queue:

| | Within 3 s, flood; all | Others' p99, s | Refusals' p90, s | Resident peak, first; second half, MiB |
|---|---|---|---|---|
| 15 scans/s on 7 cores | 5.55; 5.27 | 2.67 | 0.32 | 1,260; 1,220 |
| The same on 4 cores, which carry only 4.8 scans/s | 4.21; 4.43 | 3.56 | 0.32 | 1,149; 1,168 |
| K = 1, 4.5 scans/s on 3 cores | 1.64; 1.73 | 2.81 | 0.99 | 1,618; 1,285 |
