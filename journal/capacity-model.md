# The capacity model of `twinfer plan`

**Problem.** A customer needs a count of pairs for a p99 target, and the link's limit overstates it: a pair that is
full has an unbounded queue. `model inspect` had its own latency formula, with a compute rate as an input.

## Queueing

| Option | Outcome |
|---|---|
| A fixed utilisation, such as 75% | Rejected. The right value follows the slack under the target: 77% at 1 Gbit/s, 41% with one scan per weight mask |
| Simulating the pipeline in the command | Rejected. It would need the same fitted constants, and puts the simulator in the product |
| M/D/1 with Kingman's bound | Chosen. Earliest-deadline-first makes a pair nearly first-in, first-out at its bottleneck, and the bound solves for the rate in closed form |

With the inputs of the design's queueing simulation (6.0 scans/s, 1.43 s idle) the bound gives 4.7 scans/s, as that
simulation did. The simulation gave four pairs 22 scans/s, not 18.8, so the model is about 15% pessimistic for a fleet.

## CPU

Core-seconds per scan from `process_cpu_seconds_total`, on a 32-core Zen 5 machine with a load average above 100:

| Load | Multiplications | Flights | MB through a server | Server | Both dealers |
|---|---|---|---|---|---|
| ResNet-18, 3 scans/s, 4 cores | 1,735 M | 81 | 77 | 0.240 | 0.143 |
| The same, 32 worker threads | | | | 0.381 | 0.178 |
| The same, one scan per weight mask, 4 cores | | | 155 | 0.437 | 0.205 |
| Bundled model, 30 scans/s, 4 cores | 13 M | 35 | 2.7 | 0.018 | 0.006 |

The guess before measuring was 1.2 ns per byte on a server; the fit is 2.0. Bytes, not multiplications, are about two
thirds of a server's time. Surplus worker threads on a contended machine cost 60% more, which the model ignores.

## The link

The first version let a saturated link carry payload all the time. `bench/pair/check_plan.py`, predicted / measured:

| | p99 at the planned rate | Capacity |
|---|---|---|
| 300 Mbit/s, 5 s target | 5 / 6.69 s | 1.89 / 1.55 |
| 1 Gbit/s, raised priority | 3 / 4.05 s | 6.31 / 5.23 |

Other programs contended for the cores in both runs, and later runs reached 93% and 100% of the link. But an optimistic
plan costs more than a pessimistic one, so links now count 90%. [Planning](../docs/reference/planning.md) has the current errors.

After the changes to the send queues and the shaper (commit `36fc281`), the default run gave p99 3 / 4.79 s, capacity
5.99 / 5.40 and CPU 0.234 / 0.193 on a server and 0.144 / 0.112 on the dealers. Two more loads at that rate gave 5.13 s
with the planned memory limit and 5.04 s with the default, so memory is not the cause. The load average was above 100,
as in the earlier runs. Contention and a regression were not separated, and the constants were not fitted again.

## A shared network, and two queues

On separate machines the plan gave 2.23 scans/s per pair against a measured 1.6 to 2.4, because it treated the partner's and the
dealers' bytes as separate links. Putting both into the one M/D/1 queue gives about 1.06, which is too low: a scan does not wait
for its own bundle. A second queue, whose allowed wait is longer by half of the pool, gives 1.93. That half, and the refitted
CPU constants, were fixed before the second fleet round, which measured 1.85 to 2.0.

The same step raised the plan for one mask per scan on a shaped pair from 0.80 to 1.54 scans/s, where 1.51 gave a p99 of 1.77 s
and 1.89 gave 3.78 s. On separate machines it still fails, since the slowest pairs set the p99 and the model has only one kind
of pair. The bound alone would run the small model at 99% of its capacity, so the rate is capped at 85%.

## Idle CPU time

The fleet's servers took 0.282 s per scan at 0.31 scans/s, where 0.185 s was planned. A local server without scans uses
1.3% (follower) to 1.9% (leader) of a core, for about 150 wake-ups a second. The plan now adds 1.6%, divided by a pair's
rate. That gives 0.236 s for the fleet, whose figure was not fitted. A local pair took 0.23 to 0.25 s at 0.35 scans/s. Scans
also share fewer wake-ups at a low rate, but the host's load moved the CPU time by as much (0.12 to 0.17 s at 4 to
5 scans/s), so that has no term.

## Transfers overlap delays

The idle latency was the sum of all delays and all transfers. VGG-11 disproves that: after its delays, 0.28 s remain of its
1.31 s, and its bytes alone take 0.35 s. Tiles pipeline a layer's four flights, so only the largest flight's transfer adds
to the delays. We took half of the bytes from the protocol's widths, without a fit.

| Idle latency, s | Before | Now | Measured |
|---|---|---|---|
| VGG-11 (the new value computed from its flights and bytes) | 1.57 | 1.37 | 1.31 |
| ResNet-18 | 1.49 | 1.41 | 1.40 |
| At 200 Mbit/s | 2.16 | 1.74 | 1.76 |
| On separate machines | 1.47 | 1.39 | 1.61; 1.82 for a first scan |

The last row got worse. The old error had partly cancelled those machines' flights of up to 21 ms instead of 15 ms.

## `bench/pair/check_plan.py` on a Zen 5

One run each with 2 cores per server and 120 s of load, as predicted / measured:

| `scans_per_weight_mask` | Idle, s | p99 at the planned rate, s | Capacity | Server CPU, s | Dealer CPU, s |
|---|---|---|---|---|---|
| 4096 | 1.45 / 1.42 | 3 / 2.64 at 4.57 scans/s | 5.93 / 6.57 | 0.188 / 0.159 | 0.130 / 0.098 |
| 1 | 1.45 / 1.41 | 3 / 1.72 at 1.54 scans/s | 1.92 / 2.09 | 0.327 / 0.251 | 0.146 / 0.103 |

The dealer's prediction in the second row was 0.178 s at first, because a mask's bytes were charged as if the dealer sent
them. Two local runs put a mask at 0.005 and 0.018 s, and it now counts 0.016 s. The CPU constants match the manual's
Zen 3 (0.187 and 0.122 s), so `--core-speed` now names that core.

## What separate machines still contradict

- **The dealer's rate: the input.** 2.3 to 4.0 bundles/s are 1.3 to 2.3 Gbit/s, and the plan was given 1.16 Gbit/s from
  `iperf3`. [Another run](background-traffic.md) saw 0.5 to 2.5 Gbit/s from a dealer, depending on the machines.
- **One mask per scan: the model.** It has one kind of pair and no loss. Five of 64 pairs had 56 of the 82 late scans, and
  the other 26 are about 0.8% of the rest. Even the slowest path seen, 550 Mbit/s, plans 0.50 scans/s where 0.31 missed.

## Both modes

An OT takes 6.5 ns on a Zen 5 core with the L3 cache to itself and 18 ns or more on a Zen 3, while the online work differs by a factor
of 1.3. One `--core-speed` cannot cover both, so `--ot-ns` is an input. The rows of the EPYC are from
[the cost model's runs](cost-model.md#measured), which also have the idle latencies. All predictions have the default `--core-speed`.

| Predicted / measured | Server CPU, s | Capacity | MB | p99, s |
|---|---|---|---|---|
| ResNet-18 with dealers, EPYC | 0.176 / 0.208 | 6.62 / 6.81 | 17.0 / 17.1 | 3 / 2.45 at 5.3 scans/s |
| Fine-tuned, with dealers, EPYC | 0.216 / 0.318 | | 20.3 / 20.5 | 3 / 3.69 to 5.13 at 4.2 scans/s |
| ResNet-18 without dealers, 2 cores of a Zen 5 with a load average of 80, `--ot-ns 9` | 1.51 / 2.15 | 1.34 / 1.23 | 47.2 / 47.4 | 3 / 2.39 at 1.06 scans/s, for 25 s |
| ResNet-18 without dealers, EPYC beside two busy clusters, `--ot-ns 9` | 1.50 / 3.9 to 4.3 | 2.39 / 0.9 to 1.1 | 47.2 / 47.4 | |

The last two rows correspond to 15 and about 32 ns per OT. The default became 11 after them, which predicts 1.73 s and a capacity of
1.17 for the third row, so that agreement is a fit. The model does not count the second product of a 32-bit ring, which is the likely
error of the second row.

## Errors on separate machines

On separate 4-core Zen 5 machines with 0.2.0 and without dealers,
with `--core-speed 1.3`, the CPU time was within 10%. Their cores also carried
network tunnels, which took a quarter of them: leave such cores out of `--server-cores`.

## Details as of 0.4.0

Flights, bytes and OTs are exact. CPU time is linear in those and the multiplications, with constants for an AMD Zen 3,
which `--core-speed` scales. For a Zen 5, give `--core-speed 1.3 --instruction-set avx512`. An OT's time, `--ot-ns`,
follows the instruction set, the LPN table and the L3 cache instead. Its defaults are for a host with busy cores. Leave
out of `--server-cores` any cores that other work takes, such as network tunnels.
A pair is modelled as two M/D/1 queues, loaded to at most 85%, or 90% without dealers. Links carry payload for 90% of
the time, and a flight that loses a packet costs 1.25 round trips more. The model ignores differences between machines,
a session's first scan, and scans that arrive together.

So [measure the fleet](../docs/guides/measuring.md) before you rely on a plan. `scripts/bench pair/check_plan.py` compares it
with a local pair, which shows a machine's `--ot-ns` and, with `--dealers 2`, its `--core-speed`. In
[such runs](capacity-model.md#both-modes), bytes were within 1% and idle latencies within 17%, but one
model's CPU time and p99 were predicted 30% too low. The rate for `scans_per_weight_mask = 1` was far too high.
On a [Zen 5 without dealers](capacity-figures.md#the-other-configurations-on-zen-5), the predicted
capacity was 5 to 12% too low where the link limits it, and 20 to 23% too low where the cores do.
