# Measuring the release

## Problem

[Performance](../docs/performance.md) described the code before the shared threads, the one-product convolution, the
background connections and overload shedding. Those changes had mostly been measured in runs of 20 to 60 s, and a rate
counts only over 180 s. We measured commit 18d0401 on two fresh VMs. No row was repeated, and the page has every run.

Two later fixes are not in the figures: the limiter waits for eight batches before a latency counts as unloaded
(f269751), and the client sorts unready pairs by a fixed time (57a0462).

## What changed

The earlier figures are from Zen 5 VMs. We expected the same type, but both VMs reported CPU family 25. The second was
a Zen 3 without AVX-512; we did not record the first one's model. So `latency/avx2` compares nothing here, and only the
alternation with `baseline` is a controlled comparison. The baseline's server needed about 0.36 s per scan on both types.

| | The previous page | 18d0401 |
|---|---|---|
| One pair at 4.3 scans/s: p99, s | 2.25, 2.45, 3.33 | 2.44, 156 misses, 2.56 |
| Server CPU per scan, s | 0.31, 0.32, 0.32 | 0.187, 0.274, 0.194 |
| Dealer CPU per scan, s | 0.16, 0.17, 0.16 | 0.122, 0.172, 0.127 |
| One mask per scan: p50, s | 3.8 | 1.60, 2.02, 1.60 |
| Four pairs at 20 scans/s | p99 2.53 s; 15.5 and 15.7 served on a slower VM | p99 2.08 s |
| 10 Gbit/s at 20 scans/s | 189 misses | p99 1.61 s |
| The same on 4 cores: served scans/s | 12.5 | 19.5 |
| Overload: scans/s within 3 s | 1.5 | 5.35 |
| One pair near 5 scans/s: p99, s | 2.71 at 4.91 (seed 2) | 3.16 at 4.97 (seed 1) |
| MB per scan each way; from the dealer | 18.9; 74.1 | 19.1; 72.6 |

Less CPU time did not raise one pair's rate at 1 Gbit/s, where the link binds. Sequential batches of 16 gave 4.76 scans/s
with a deadline of 30 s, against 3.37 with the previous page's 10 s. The gain of pipelining over the best batch size is
therefore 1.4 times, not 1.7.

## The contended run

During seed 2 of this version the vCPUs waited 599 s for the host, against 1 and 3 s in its other runs.

| `target/one_pair` | Wait, s | Served scans/s | Running; queued scans | Cores; link idle | Lowest pool | Misses |
|---|---|---|---|---|---|---|
| 18d0401, seed 1 | 1 | 4.17 | 6.8; 0.05 | 80%; 36% | 11 | 0 |
| 18d0401, seed 2 | 599 | 3.29 | 6.5; 2.24 | 77%; 50% | 13 | 156 |
| `baseline`, seed 3 | 144 | 4.16 | 7.9; 0.86 | 60%; 32% | 11 | 0 |

Slower scans need more running scans for the same rate, but their number did not rise, although cores, link and pool had
room. That points to the limiter, which reads any latency as its own queueing. Overload shedding would then turn the queue
into refusals. [Runs on separate machines](background-traffic.md) failed in a similar way. We have no trace and no refusal
causes from this run, so we cannot exclude a regression against the baseline, whose p99 rose to 4.85 s at a quarter of the
wait. The next experiment is both builds under the same injected pauses, with the limit sampled.

## Choices of method

- Rows ran side by side to fit an hour. That may cost CPU time: `target/one_pair@5` took 0.214 s per scan beside a fast
  pair near saturation, and `target/one_pair@5.4` 0.181 s beside two light rows.
- The saturated rows set `latency_target_s=60`. With interleaving they ran 52 scans at once and emptied the pool, while
  the link stayed full. `overload`, with the default target, serves as much with 16 running scans and a full pool.
- Not run for lack of time: second seeds of the rows at 20 scans/s, and `bench/check_plan.py`.
