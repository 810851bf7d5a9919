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

The first version let a saturated link carry payload all the time. `bench/check_plan.py`, predicted / measured:

| | p99 at the planned rate | Capacity |
|---|---|---|
| 300 Mbit/s, 5 s target | 5 / 6.69 s | 1.89 / 1.55 |
| 1 Gbit/s, raised priority | 3 / 4.05 s | 6.31 / 5.23 |

Other programs contended for the cores in both runs, and later runs reached 93% and 100% of the link. But an optimistic
plan costs more than a pessimistic one, so links now count 90%. [Planning](../docs/planning.md) has the current errors.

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
