# Latency that the concurrency limit does not control

## Problem

The limiter read every late batch as its own queueing. On [a contended host](final-figures.md), one pair at 4.3 scans/s lost
156 scans with its link half idle. We reproduced that by stopping each real server for 0 to 80 ms, with 0 to 400 ms between
the stops. Scans then took about 2.3 s, against a target of 2.1 s. The limit fell from 12 to between 5 and 7, and overload
shedding refused the queue that formed. The rule that measured the latency again at a limit of 2 never applied.

## Options

The simulator of [Overload](overload-shedding.md), default mask, seeds 1 to 3. "Longer trip" raises the round trip from 30 to
52 ms at 4.3 scans/s. The other two are overloads of three times the capacity in which the leader sees no congestion: the
follower loses three of its four workers, or 16 connections hide the link's queue.

| | Longer trip: refused of about 255; p99, s | Slow follower: results within 3 s per second | Hidden queue: the same |
|---|---|---|---|
| Before | 83 to 90; 6.6 to 9.2 | 3.8 to 4.2 | 5.8 to 6.0 |
| No limit | 0; 3.1 to 3.5 | 0 | 0 |
| Lower it only while the leader is congested | 0; 3.1 to 3.6 | 0 | 0 |
| **Lower it only while the throughput is near its peak** | 0; 3.2 to 3.7 | 3.8 to 4.0 | 5.7 to 5.8 |

Wherever the bottleneck is, a full pair receives bytes at a constant rate. So a batch that is late while that rate is below its
recent peak was not late because of the others. It raises the target to 1.25 times its latency. That floor loses 4% per latency
while the limit is in use, which repeats the experiment. Bytes are smoother than results, which come in convoys.

Not built: a regression of latency on concurrency, which Little's law confounds in an open loop, and a probe scan with the
highest priority, which would wait in a hidden queue like any other.

## What each detail gains

| Detail | Without it | With it |
|---|---|---|
| A congested leader resets the peak. Overload, and the bandwidth falls by 44% | 0.4 to 1.8 timely results/s | 3.1 to 3.3 |
| 5% below the peak suffices, not 20%. Short pauses at 4.3 scans/s | p99 4.6 to 7.9 s | 4.5 to 4.9 s |
| An overload still needs 20%, not 10%. Overload and the longer trip | 2.0 to 2.4 timely results/s | 4.1 to 4.4 |
| Above 3.75 s, the running scans must have fallen too. A hidden, fluctuating bandwidth at 6 scans/s | Limit 83 to 108, p50 10 to 15 s | Limit 19 to 27, p50 2.9 to 4.1 s |
| A refusal at a deadline counts as an overload. `OverloadKeepsResultsWithinTheDeadline` | 139 of about 260 results late | Under 26 |

The first version passed every scenario that we had written, and ran away in the fourth row: each dip of the bandwidth raised
the target by another quarter. In the last row, 3 s deadlines keep the queue too short for the overload detector.

Tried and dropped: resuming the fast growth after a raise (overload with the longer trip fell to 2.9 to 3.7 timely results/s),
the mean latency instead of the batch's (up to 83 refusals at 70 ms), and always requiring fewer running scans (p99 up to 6.8 s
on the longer trip).

## Result

Requests without a result at 4.3 scans/s. Simulated rows have four seeds of about 255 requests. Real rows ran all processes on 6
cores for 75 s, with about 320 requests.

| | Before | After | p99 of the results after, s |
|---|---|---|---|
| Simulated, undisturbed | 0 | 0 | 2.45 to 2.96, unchanged |
| Round trip of 52 ms | 69 to 90 | 0 | 3.05 to 3.74 |
| 70 ms | 70 to 107 | 0 | 3.81 to 4.44 |
| 100 ms | 117 to 210 | 8 to 93 | 8.2 to 9.6 |
| Jitter that varies between 4 and 22 ms | 47 to 100 | 0 | 3.35 to 3.51 |
| Short pauses of both servers | 8 to 26 | 0 | 3.89 to 4.79 |
| Real, short pauses, two seeds | 60, 94 | 0, 0 | 5.22, 4.35 |
| Real, beside 3 busy processes, three runs | 0 | 0 | 3.69, 3.00, 3.37 (before: 2.97, 2.88, 3.42) |
| Real, beside 6 busy processes | 158 | 109 | |

## Cost

A pair whose capacity fluctuates just below its load now refuses less and is late more often. Beside 6 busy processes, results
within 3 s fell from 143 to 74, and the limit still sank to 6 (before: 4). With the hidden, fluctuating bandwidth, refusals fell
from 125 to 150 to between 84 and 113, and timely results from about 3.2 to 0.7 per second. We prefer that error: the other
one refuses scans on a pair that has room for them.
