# One pair with dealers in release 0.1.0

These figures precede the present admission policy, link and compiler. [Performance](../docs/performance.md) has the current ones.

An idle pair classifies a ResNet-18 scan in 1.40 s over a link of 30 ms and 1 Gbit/s. With a p99 below 3 s, it carries
4.3 scans/s, and four such pairs, or one pair on 10 Gbit/s, carry 20 scans/s. [The misses](#misses) are the dealer's CPU
time and 20 scans/s on 4 cores, both on a Zen 3, and the p99 on a contended host.

## Method

```
bench/pair/run.py --model chest_resnet18.onnx --calibration calibration/ --scans test/ 'target/*'
```

Each table names its rows, and `ROW@RATE` sets the offered scans/s. `--help` lists all rows, and `--binary` measures
another build. The gates' tables have [their own entry](gate-figures.md).

The model is ResNet-18 at 1x224x224, with default settings, TLS and the ledger. Unless a row says otherwise, a pair has
a shaped link of 30 ms and 1 Gbit/s, 4 cores per server and two dealers with one core each. Arrivals are Poisson, from
40 uneven hospitals. Every result equalled `twinfer reference`. A *miss* is a request without a result, and counts
against the p99. An idle latency is the median of five scans. K is `scans_per_weight_mask`.

| Section | Commit | Machine |
|---|---|---|
| One pair against the baseline | `67c4116` | A 32-vCPU AMD EPYC VM (Zen 3, without AVX-512) on a shared host |
| Other targets | `67c4116` | A 32-vCPU Zen 5 VM |
| The latency plot with its paragraph, and Overlaps to Other waits | `18d0401` | A 32-vCPU Zen 3 VM, unless noted |

A figure is one run unless several are given. The shaper hides TCP's window and losses; [the fleet](fleet-figures.md) has
figures for separate machines.

## One pair against the baseline

The tag `baseline` (`806deed`) and this version ran alternately, each with its own model compiler, for 180 s with
`--seed` 1, 2 and 3. The two rows ran side by side on disjoint cores, and nothing else ran on the VM.

| | Target | Bound | `baseline` | This version |
|---|---|---|---|---|
| The vCPUs' total wait for the host, s | | | 1.4, 1.5, 29 | 0.9, 0.4, 0.8 |
| **`target/one_pair`**, offered scans/s | 4.3 | 6.5 | 4.28, 4.40, 4.25 | The same |
| Idle latency, s | 1.5 | 1.28 | 1.48, 1.50, 1.48 | 1.41, 1.40, 1.40 |
| p50, s | | | 1.90, 1.97, 2.00 | 1.65, 1.66, 1.66 |
| p99, s | 3 | | 3.07, 3.22, 3.22 | 2.35, 2.53, 2.57 |
| The busier server's CPU per scan, s | 0.20 | 0.14 | 0.337, 0.364, 0.371 | 0.192, 0.168, 0.180 |
| Dealer CPU per scan, s | 0.12 | 0.09 | 0.177, 0.193, 0.192 | **0.133**, 0.117, **0.125** |
| MB per scan each way, with framing and TLS | 21 | | 20.8 | 19.1 |
| MB per scan from the dealer | 85 | | 74.9 | 72.6 |
| A server's resident peak, GiB | 4 | | 1.21, 1.17, 1.19 | 0.93, 0.96, 0.95 |
| **`target/fresh_masks`** (K = 1), offered scans/s | 1.4 | 2.1 | 1.51, 1.34, 1.44 | The same |
| Idle latency, s | 1.6 | 1.28 | 1.65, 1.66, 1.64 | 1.41, 1.41, 1.42 |
| p50, s | | | 2.73, 2.38, 2.92 | 1.58, 1.55, 1.58 |
| p99, s | 3 | | 9.06, 7.70, 8.06 | 1.75, 1.81, 2.01 |
| The busier server's CPU per scan, s | | | 0.532, 0.583, 0.590 | 0.354, 0.320, 0.339 |

Every request of both versions got a result. This version's pool averaged 15 bundles early and late in each run, or 10
to 12 with K = 1. Its lowest sampled level was 9, or 2 with K = 1.

## Other targets

Each has 180 s of arrivals and a p99 target of 3 s. The first two rows ran alone on the machine, and the others two at
a time. The bound is the link's saturation rate, or on 10 Gbit/s that of the cores at the CPU bound above. The pool's
level is its mean early and late in the run.

| Row | Target; bound, scans/s | Offered scans/s | p50; p99, s | Pool | CPU per scan: server; dealer, s |
|---|---|---|---|---|---|
| `target/four_pairs` (2 cores per server, 8 for dealers) | 20; 26 | 19.9 | 1.74; 2.31 | 15.1, 14.6 | 0.138; 0.087 |
| `target/fast_link` (10 Gbit/s, 8 cores per server, 8 for dealers) | 20; 57 | 19.9 | 1.45; 1.78 | 8.8, 10.1 | 0.138; 0.090 |
| `target/fast_link_4_cores` | 20; 29 | 19.9 | 1.44; 1.57 | 9.3, 9.6 | 0.124; 0.092 |
| `target/slow_dealers` (1 Gbit/s to each server) | 2.5; 3.4 | 2.63 | 1.48; 1.62 | 13.1, 12.9 | 0.150; 0.092 |

On 10 Gbit/s, bursts empty the pool briefly.

![p50 and p99 against the offered load](latency_against_load.png)

One pair's p99 reaches 3 s just below 5 scans/s: it is 3.16 s at 4.97, and 4.10 s at 5.35. `bench/pair/plot_latency.py` draws
this from seed 1 of `target/one_pair` at 4.3, 5 and 5.4 scans/s,
and of `load@2`, `load@3`, `load@6` and `tile/32768` (40 to 60 s each). At 9.4 offered scans/s
(`overload`), a pair serves 6.54 scans/s, and 5.35 within 3 s.

## Misses

- **Dealer CPU time** is 11% and 4% above its target in two of the three runs, and was up to 0.156 s on 10 Gbit/s at
  `18d0401`. In [a profile](tls-copies.md), half is arithmetic, about 30% the kernel's TCP and wake-ups, 11%
  encryption and 5% wiping.
- **Server CPU time** is 4 to 16% below its target in those three runs, but `target/slow_dealers`, `target/one_pair@5` and
  `load@2` took 0.21 s at `18d0401`. Half of [its profile](shared-threads.md) is the kernel, copies and TLS.
- **20 scans/s on 4 Zen 3 cores** kept them 92% busy at `18d0401`, so a burst drained slowly: the p99 was 9.27 s, with 9
  misses. 16.8 scans/s had a p99 of 2.43 s.
- **A contended host** raises the p99 above 3 s. None of this version's three runs had one. In
  [separate runs](concurrency-limit.md) at 4.3 scans/s (75 s, all processes on 6 cores), each server was
  repeatedly stopped for up to 80 ms. Every request got a result, with a p99 of 5.22 and 4.35 s. Beside 6 busy processes
  on those cores, 109 of about 320 requests got no result, and only 74 got one within 3 s.

## Overlaps

The rows `overlap/*` are saturated for 22 to 30 s, and the batch rows for 40 to 60 s. In this and the next sections, three
rows ran at a time, and two of their servers shared one core.

| Overlap | Scans/s, K = 4096 | Idle latency, s | CPU; link idle | Scans/s, K = 1 | Idle latency, s | CPU; link idle |
|---|---|---|---|---|---|---|
| `none` | 0.68 | 1.54 | 96%; 90% | 0.66 | 1.56 | 93%; 70% |
| `early_send` | 0.65 | 1.56 | 96%; 90% | 0.66 | 1.58 | 94%; 70% |
| `tiling` | 0.75 | 1.40 | 95%; 89% | 0.72 | 1.42 | 93%; 66% |
| `interleaving` | 6.57 | 1.56 | 69%; 0.3% | 2.00 | 1.56 | 83%; 1% |
| `all` | 6.53 | 1.40 | 69%; 0.3% | 2.00 | 1.43 | 83%; 1% |
| `none`, batches of 4 (`sequential_batch/*`) | 2.47 | 1.59 | 86%; 63% | | | |
| `none`, batches of 8 | 3.95 | 1.57 | 80%; 40% | | | |
| `none`, batches of 16 | 4.76 | 1.57 | 74%; 27% | | | |
| `naive`: `none` with the adder conversion | | | | 0.22 | 4.66 | 96%; 77% |

Pipelining gives 9.7 times the sequential throughput at one scan per batch (target 7), and 1.4 times that of the best
measured batch size. It reaches the link's bound. Interleaving gives nearly all of the throughput, tiling saves 0.14 s of
latency, and `early_send` alone gains nothing measurable.

![Four scans on a sequential and on a pipelined pair](timelines.png)

`bench/pair/draw_timelines.py` draws this from real traces, here of an older build on a busy machine. To see a server's own,
open this file in [Perfetto](https://ui.perfetto.dev):

```
curl 'http://METRICS_ADDRESS/trace?duration_s=5' --output trace.json
```

## Tiles, batches and connections

The same arrivals in each row: 4.7 scans/s for 40 s, so a p99 is about the second slowest scan.

| Row | Idle latency, s | p50; p99, s | The busier server's CPU per scan, s |
|---|---|---|---|
| `tile/32768`: the defaults, with 4 connections | 1.41 | 1.71; 2.84 | 0.187 |
| `tile/16384` | 1.37 | 1.66; 2.85 | 0.192 |
| `tile/65536` | 1.44 | 1.78; 2.99 | 0.178 |
| `batch/1` | 1.40 | 1.70; 2.89 | 0.185 |
| `batch/16` | 1.40 | 1.70; 2.83 | 0.186 |
| `connections/1` | 1.39 | 1.66; 2.84 | 0.183 |
| `connections/8` | 1.41 | 1.75; 2.71 | 0.192 |

A smaller tile trades CPU time for latency, and the batch size has no effect. One connection suffices only through the
shaper: over a real 30 ms link, TCP's window limits it.

## Other waits

From the rows `latency/*`, with the given `--model`. `cluster up` takes 0.6 to 1.0 s.

| | Compile, s | Publish, s | `reference`, s | First scan, s | Idle latency, s |
|---|---|---|---|---|---|
| ResNet-18 | 4.3 to 5.1 | 0.8 | 0.33 | 1.63 | Above |
| 200 Mbit/s | | | | 2.85 | 1.76 |
| 80 ms round trip | | | | 3.82 | 3.50 |
| AVX2 only, which is also this CPU's default | | 0.8 | 0.38 | 1.57 | 1.40 |
| `models/chest_small.onnx` | 0.21 | 0.13 | 0.08 | 0.60 | 0.60 |
| ResNet-34 (*) | 31, 36 | 2.1, 2.1 | 0.79, 0.80 | 3.06, 3.69 | 2.47, 2.59 |
| ResNet-18 at 448x448 (*) | 52, 74 | 1.1, 1.2 | 0.65, 0.57 | 2.37, 2.79 | 1.55, 1.64 |
| A 3000x3000 PNG; JPEG (*) | | | 0.59 to 0.72; 0.48 to 0.54 | | |

(*) On 6 cores of a Zen 5 VM: 2 per server, and 2 for the dealers, the shaper and the client. Other work ran on the other
cores, more of it for each second figure. The large images are five runs each, where a 224x224 image took 0.43 to 0.46 s.

## SecretFlow SPU

SPU 0.9.5 (semi2k, a 64-bit ring, secret scan and weights) evaluated the same model through `twinfer shaper` with the
same link, on 8 cores of a busy Zen 5 VM. Its default triple source runs inside the first party, so it has no dealer
traffic. The network was written directly in JAX and not tuned.

| Latency, two runs | Bytes each way | Messages each way | CPU per party | Largest logit error |
|---|---|---|---|---|
| 31 s, 21 s | 489 MB | 211 | 18 to 24 s | 0.0017 |
