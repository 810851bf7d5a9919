# Why pools fell beside idle cores

## Problem

On 24 pairs of separate machines with 4 Zen 3 cores, the pools fell from 144 to 117 within 100 s at 1.54 scans/s per pair, although the median machine was 23% idle.
We suspected the refill's pacing, too few open orders, the OT stream as a serial stage, and the busier machine of each pair.

## Evidence

Traces of 6 s of one pair with 3 cores per server and the AVX2 kernels, on a loaded Zen 4. The cells are the percent of the time for which that many workers were inside a job's task, at the leader and the follower.

| Pool | 3 workers | 2 | 1 or none |
|---|---|---|---|
| Empty, so nothing is paced | 84; 86 | 13; 12 | 3; 2 |
| 42 to 45 of 48 bundles, so every order is paced | 87; 85 | 11; 12 | 1; 3 |

**So the first three suspects were wrong.** An order is paced over at most 0.64 s, and four are open. Once the supply is behind, the oldest is overdue and nothing waits for the pacer.

Four pairs on separate Zen 4 machines at 1.78 scans/s each then showed the fourth. Their pools fell from 124 to 17 in 130 s. The median machine was 7% idle and one was 42% idle, since it needed only 55% of its partner's
CPU time for the same work. A pair generates at the speed of its slower machine, and the faster one's idle cores are of no use: both parties expand every OT. The slower one
lost its time in [dropped prefetches](prefetch-level.md).

The routing then kept a slow pair's part of the scans. Its scans are no slower while its pool lasts, and an empty pool cost only 0.1 s, a third of one scan's backlog.

## Options

The fleet model with 20 scans/s, pools of 144, and rates of generation that are spread evenly around their mean. Cells are the emptiest pool after 100, 200 and 300 s, as means of 4 seeds, and the p99.

| An empty pool costs | 12 pairs, 1.9 per second each | ± 15% | ± 25% | 10 pairs, 2.15 ± 15% |
|---|---|---|---|---|
| 0.1 s, as before | 132, 130, 131; 2.15 s | 124, 117, 115; 2.15 s | 117, 100, 89; 2.17 s | 108, 82, 64; 2.27 s |
| 0.3 s | 132, 132, 135; 2.17 s | 132, 128, 131; 2.15 s | 123, 118, 116; 2.15 s | 115, 97, 90; 2.25 s |
| 1 s | 139, 137, 137; 2.15 s | 137, 135, 135; 2.15 s | 132, 131, 131; 2.17 s | 125, 113, 108; 2.27 s |
| 2 s | 140, 139, 139; 2.17 s | 140, 138, 138; 2.17 s | 138, 135, 136; 2.17 s | 128, 118, 112; 2.30 s |
| 8 s | 141, 140, 139; 2.17 s | 141, 139, 139; 2.17 s | 141, 138, 138; 2.17 s | 130, 118, 111; 2.33 s |

An [earlier comparison](deep-pool.md#each-part-in-the-fleet-model) had found no gain, because its pairs were equal. An empty pool now costs the pair's *spare backlog*, which is half of the target's excess over the idle
latency: 0.65 s for ResNet-18. That replaces a constant, and scales with the model. A higher cost would send scans to a pair on which they are late, only because its pool is fuller. The last column
falls with every cost, since those pairs generate too little while bursts of scans hold their links.

## What stands in the way of 2 scans/s per pair

With enough CPU time, the link makes the tail. Four Zen 5 pairs held level pools at 1.78 scans/s each, with 39% of their cores idle, and had a p99 of 3.23 s. The slowest 1% waited 0.85 s for the link, beside 6.4 other scans:
a scan's 35.5 MB take 0.28 s of it, so a burst of five fills the slack. More pairs share their bursts better, and otherwise only fewer online bytes help.

In a trace at 1.9 scans/s, on cores that other work shared, the link sent scans for 42% of the time and was idle for 5 to 6% although a scan's frame was ready. That is the most that punctual wake-ups could gain. A longer lead of the
pacer would move the queue into the network, where no urgent frame can overtake.
