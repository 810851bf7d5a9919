# How many scans run, and how the pool refills

## Running scans

Past the link's capacity, one more running scan adds only latency, and a running scan can no longer be refused or
overtaken by a quieter hospital. The right number depends on the link, the cores and the model: by Little's law 16 scans
take 2.7 s at 6 scans/s and 13 s at 1.2 scans/s (200 Mbit/s), so no constant is right.

| Option | Verdict |
|---|---|
| A constant | Right for one link and model |
| Derive it from the plan's bytes and a configured bandwidth | Wrong whenever the CPU or a neighbour is the limit |
| Add 1 or halve, on each latency | Oscillates by a factor of two, and latency with it |
| **Little's law on each finished batch** | Chosen: mean concurrency during the batch, times target over latency, smoothed by 0.2 |

Only the last was built. Two cases need care. A lone fast scan gives an estimate of about 2, so a batch within the target
may only raise the limit. A model that misses the target even alone would drive the limit to its floor, so its target is
1.5 times its lowest latency.

The first version steered the mean latency to 75% of the target and let an attempt queue until 1.1 mean latencies before
its deadline. That guess was wrong: scans that share a full link finish in convoys, so their latency swings between 1.4
and 3.2 s around a mean of 2.25 s. The limiter now subtracts a multiple of the mean deviation from its target (80% of
3 s), adds it to the expected latency, and grows only while 80% of the limit is in use.

`OverloadKeepsResultsWithinTheDeadline`: the tiny model on a simulated link that carries about 4.3 scans/s, with 15
scans/s offered for 60 s, one seed. The late results include the start, when the initial limit is too high.

| Margin | Initial limit | Results | Later than 3 s |
|---|---|---|---|
| 10% of the mean | 16 | about 260 | 131 |
| 2 deviations | 16 | 266 | 47 |
| 2 deviations | 12 | 264 | 36 |
| 3 deviations | 16 | 264 | 20 |
| **3 deviations** | **12** | 263 | 11 |

The 11 were luck. When the gates became 3% smaller, the same test gave 30, in bursts about 9 s apart: the deviation,
smoothed over 8 batches, forgot each convoy before the next. Sums over ten link rates from 0.88 to 1.2 times the test's:

| Smoothing of the deviation, up and down | Results | Later than 3 s | Worst rate |
|---|---|---|---|
| 8 and 8 | 2,677 | 216 | 11.5% |
| 8 and 8, starting at a quarter of the first latency | 2,666 | 167 | 10.8% |
| 4 and 8 | 2,661 | 141 | 12.0% |
| 4 and 16 | 2,657 | 49 | 4.9% |
| 4 and 32 | 2,671 | 27 | 4.8% |
| **8 and 32** | 2,668 | 40 | 6.1% |

8 and 32 lets one slow batch widen the margin no more than before.

## Refill

One order at a time per dealer allows one bundle per round trip plus generation time. Ordering the whole deficit from
one dealer leaves the pool empty for a timeout when that dealer pauses. So each dealer has a window, as in TCP: 2 to 16
orders, reset to 1 by a failure. `PoolRefillsAtFiftyScansPerSecondAcrossMaskRotations` and `PausedDealerIsAvoided` cover
both cases in simulation.

## Memory

Reserving a scan's working memory together with its bundle would make admission infallible, but 16 idle bundles would
then hold the memory of 16 scans. Instead an order must leave room for one scan, admission runs before the refill, and
the pool is capped at half of the memory. Under pressure, memory therefore moves from the pool to the running scans.

## One scan per mask

With `scans_per_weight_mask = 1`, F could be sent during its scan or while the bundle waits. Opening at commit is the
same code as for 4096 and takes F off the scan's critical path while the link has room. It costs one opened mask in
memory per pool slot, which the slot count accounts for.

## A new session with a backlog

With one scan per mask, a restarted pair started 12 expiring scans on unopened masks. They shared the link and all finished after
5.5 s. The expected latency then exceeded what new requests had left, so they were refused 4 s before their deadlines. Simulated:
one pair at its capacity, down for 7 s, with deadlines of 10 s. Requests without a result, summed over 12 seeds:

| | K = 1 | Default |
|---|---|---|
| Neither change | 57 | 183 |
| Expiring backlog starts one unopened mask at a time | 47 | |
| The expected latency is at most the latency target, or 1.25 times the limiter's | 39 | |
| **Both** | 32 | 145 |

The first three figures for K = 1 include a stricter reserve that was dropped; without it, the first is 48. The first change
has a cost: of 16 requests that expire together, 8 get a result instead of 12, although 2.8 s sooner for the last.

Failovers gained nothing from going first in the queue or from using the reserve. With two of four pairs down at 75% load and
K = 1, eight seeds gave the same latencies with and without either, and one request in all took over 5 s. Letting any scan start
without F while the queue is short did not speed up a restart, and raised the others' p99 in a flood by up to 1.6 s.

## First runs on real processes

ResNet-18, 30 ms and 1 Gbit/s through the shaper, all five processes on 8 cores of a busy machine, one run each. Every
result equalled the reference.

| Load | Result |
|---|---|
| One scan | 1.48 s; 1.63 s with one scan per mask |
| 12 scans/s offered for 10 s | 5.6 scans/s served, 14 of 115 refused, peak resident memory 1.2 GiB per server |

The median latency of the overload run was 5.5 s. The server lets an attempt queue until the deadline that its client
names, so results stay within 3 s under overload only for clients that name 3 s.
