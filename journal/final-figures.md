# Measuring the release

## Problem

[Performance](../docs/performance.md) described the code before the shared threads, the one-product convolution, the
background connections and overload shedding. Those changes had mostly been measured in runs of 20 to 60 s, and a rate
counts only over 180 s. We measured commit 18d0401 on two fresh VMs. No row was repeated. [The last section](#the-final-code)
repeats the comparison with the baseline at 67c4116.

Two later fixes are not in the figures of 18d0401: the limiter waits for eight batches before a latency counts as unloaded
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

- Rows ran side by side. That may cost CPU time: `target/one_pair@5` took 0.214 s per scan beside a fast
  pair near saturation, and `target/one_pair@5.4` 0.181 s beside two light rows.
- The saturated rows set `latency_target_s=60`. With interleaving they ran 52 scans at once and emptied the pool, while
  the link stayed full. `overload`, with the default target, serves as much with 16 running scans and a full pool.
- Not run: second seeds of the rows at 20 scans/s, and `bench/pair/check_plan.py`.

## The final code

After 18d0401, we reproduced the contended run's misses with injected pauses and
[fixed the limiter](concurrency-limit.md), at a cost that is recorded there. The pool's refill and the shaper changed too,
so we repeated the alternation with `baseline`. We built c1b5930, whose product code is that of 67c4116, on a fresh
32-vCPU VM: CPU family 25, model 1 (Zen 3), without AVX-512. There were six runs, with seeds 1, 2 and 3 and no warm-up.
None was repeated or left out.

| | `baseline`, earlier VM | 18d0401 | `baseline`, this VM | 67c4116 |
|---|---|---|---|---|
| The vCPUs' wait for the host, s | 2, 11, 144 | 1, 599, 3 | 1.4, 1.5, 29 | 0.9, 0.4, 0.8 |
| **`target/one_pair`**: idle latency, s | 1.47, 1.48, 1.49 | 1.40, 1.46, 1.40 | 1.48, 1.50, 1.48 | 1.41, 1.40, 1.40 |
| p50, s | 1.93, 1.98, 2.07 | 1.65, 2.34, 1.66 | 1.90, 1.97, 2.00 | 1.65, 1.66, 1.66 |
| p99, s | 3.27, 3.17, 4.85 | 2.44, 156 misses, 2.56 | 3.07, 3.22, 3.22 | 2.35, 2.53, 2.57 |
| Slowest result, s | | | 3.36, 3.47, 3.69 | 2.62, 2.88, 3.29 |
| Server CPU per scan, s | 0.361, 0.359, 0.388 | 0.187, 0.274, 0.194 | 0.337, 0.364, 0.371 | 0.192, 0.168, 0.180 |
| Dealer CPU per scan, s | 0.188, 0.182, 0.208 | 0.122, 0.172, 0.127 | 0.177, 0.193, 0.192 | 0.133, 0.117, 0.125 |
| Resident peak, GiB | 1.19, 1.23, 1.23 | 1.02, 1.05, 1.10 | 1.21, 1.17, 1.19 | 0.93, 0.96, 0.95 |
| Lowest pool | | | 11, 11, 11 | 10, 9, 11 |
| **`target/fresh_masks`**: idle latency, s | 1.64, 1.64, 1.65 | 1.42, 1.47, 1.42 | 1.65, 1.66, 1.64 | 1.41, 1.41, 1.42 |
| p50, s | 2.76, 2.39, 4.19 | 1.60, 2.02, 1.60 | 2.73, 2.38, 2.92 | 1.58, 1.55, 1.58 |
| p99, s | 9.20, 7.76, 10 misses | 1.77, 12 misses, 2.04 | 9.06, 7.70, 8.06 | 1.75, 1.81, 2.01 |
| Server CPU per scan, s | 0.572, 0.577, 0.624 | 0.355, 0.520, 0.362 | 0.532, 0.583, 0.590 | 0.354, 0.320, 0.339 |
| Dealer CPU per scan, s | | | 0.215, 0.237, 0.241 | 0.163, 0.152, 0.156 |
| Resident peak, GiB | | | 1.61, 1.53, 1.58 | 1.51, 1.53, 1.57 |
| Lowest pool | | | 6, 6, 7 | 6, 4, 2 |

- Against the baseline on this VM, the medians of `target/one_pair` fell by 21% for the p99, 51% for server CPU time and
  35% for dealer CPU time. Each difference exceeds the baseline's range. Every request got a result.
- Against the uncontended runs of 18d0401, latency and bytes are about the same. We claim no gain in CPU time: the VMs
  differ, and this version's own runs differ by 14%. The dealer meets its target of 0.12 s in one run of three, which we
  count as a miss.
- These runs do not test the limiter's fix, because the host was not contended. They show only that it costs no
  measurable latency on an uncontended host. The evidence for the fix remains the runs with injected pauses.
- The resident peak is about 0.1 GiB lower than at 18d0401, as in the experiment that
  [deferred the pool's refill](buffer-cache.md#the-peak-after-a-pause). That deferral may also explain why the pool fell
  to 2 bundles with one mask per scan; we did not isolate it. No sample of those runs had a queued scan.
