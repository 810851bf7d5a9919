# The fleet under release 0.1.0

These figures are for release 0.1.0, with dealers, and with the admission policy and the network handling that
[one mechanism](scheduling.md) and a paced link have since replaced. They were not measured again. Run the commands at
`422826b`, and read "the defaults" as that release's.

64 pairs in two regions serve 20 ResNet-18 scans/s at a p99 of 2.45 s, and 128 scans/s at 3.04 s with more dealers.
Every result below equalled `twinfer reference`, and no request went unanswered. Bold figures miss their targets.

## Method

Each server and each dealer has its own virtual machine with 4 AMD EPYC cores and 16 GiB. The leaders are in one site
and the followers in another, 30 ms away, with half of the dealers in each. The machines' traffic passes through tunnels
that use their cores, with a 60,000-byte MTU. `iperf3` carried 0.56 to 0.66 Gbit/s each way between the sites on one
connection, 1.16 Gbit/s on four, and 1.16 Gbit/s within a site. The machines' speeds vary. One `twinfer load` on 8 cores
acts as 40 uneven hospitals. Settings are the defaults, and each figure is one run.
[Another entry](fleet-runs.md) names each run's commit. Only [Slow pairs](#slow-pairs) and
[An idle pair](#an-idle-pair) were measured with routing by latency; in the other runs, clients compared only load.

```
scripts/package                                   # Unpack the archive on every machine
tools/create_fleet.py --output fleet --party0-hosts a0,a1,... --party1-hosts b0,b1,... \
    --party0-dealer-hosts c0,... --party1-dealer-hosts d0,...
bench/fleet_host.py start --fleet fleet --host HOST      # On every machine; `sample` prints its pool level
twinfer model publish chest.twm --cluster fleet/cluster.toml --activate
twinfer load --cluster fleet/cluster.toml --scans test/ --verify chest.twm --model chest --rate 20 --duration-s 600
```

## 64 pairs and 20 dealers at 20 scans/s

| Run | Succeeded | p50, s | p99, s | Target, s | Slowest, s |
|---|---|---|---|---|---|
| Steady, 10 minutes | 11,940 of 11,940 | 1.61 | 2.45 | 2.5 | 4.0 |
| Rollout and faults, 5 minutes | 6,074 of 6,074 | 1.58 | 2.28 | 3 | 4.0 |
| `scans_per_weight_mask = 1`, 3 minutes | 3,644 of 3,644 | 1.60 | **3.57** | 3 | 4.6 |

In the steady run the pools held a mean of 15.1 bundles in both halves. The fault run had, in turn: a publish and
activation (18 s to all 128 servers), a rollback, a server paused for 15 s, power loss of one server and of a whole pair,
the death of 7 dealers, and a replaced machine. Three scans were retried.

A few slow pairs set the p99. One pair had 13 of the steady run's 16 scans above 3 s. With one mask per scan, five pairs
had 56 of 82.

### A cut between the sites

The cut lasted 20 s, and reconnecting all machines took 7 s more. This run had 64 dealers.

| Deadline | Scans/s | Succeeded | Refused | Failed |
|---|---|---|---|---|
| 30 s | 20 | 1,408 of 1,408 | 0 | 0 |
| 10 s | 2 | 115 of 148 | 31 | **2** |

A scan that was accepted before the cut fails explicitly if its deadline passes during it. With the longer deadline, the
last request that took more than 3 s was submitted 5.6 s after the reconnection began.

## Slow pairs

12 pairs and 12 dealers on machines with 2 cores. Every request succeeded.

| Run | Scans | p50, s | p99, s | Slowest, s |
|---|---|---|---|---|
| 16 scans/s for 70 s, with 35 ms more delay on one pair | 1,080 | 1.78 | 2.75 | 3.63 |
| `scans_per_weight_mask = 1` for 120 s, at the 64 pairs' 0.31 scans/s per pair | 442 | 1.55 | 2.99 | 3.36 |

The slow pair got 4 scans before its first result, and none afterwards. They were the only ones above 3 s.

## An idle pair

After a minute of silence, the first scans of 8 new sessions took 1.52 to 1.71 s, against a target of 2 s. The pairs
shared two machines. On slower ones, and [without warmed connections](first-scan.md), they took up to **2.19** s.

## Random faults

`bench/fleet_faults.py` runs each node of 8 pairs and 8 dealers, and injects 65 faults in 10 minutes: kills of a server,
a pair or a dealer, pauses of 1 s and 7 s, drains, and restarts on an empty or an old disk. The joined ledgers showed no
reuse.

| `scans_per_weight_mask` | Scans/s | Succeeded | p99, s | Retried | Their median; slowest, s | Retried and above 5 s |
|---|---|---|---|---|---|---|
| 4096 | 9.6 | 5,623 of 5,623 | 3.22 | 79 | 2.7; 4.7 | 0 |
| 1 | 5 | 2,932 of 2,932 | 6.77 | 95 | 3.6; **8.7** | **14** |
| 1, without one dealer and its faults | 5 | 2,932 of 2,932 | 5.25 | 111 | 3.6; **7.7** | **17** |

## Capacity

With 64 dealers. The table gives the p99 in seconds, and every request succeeded. The 64 pairs ran for 120 and 60 s. The
smaller fleets were disjoint parts of them, and ran together for 80 s.

| Scans/s per pair | 4 pairs | 16 pairs | 64 pairs |
|---|---|---|---|
| 1.65 | 2.48 | 2.69 | **3.09** (105 scans/s) |
| 1.85 | 2.36 | | |
| 2.0 | 3.01 | 2.75 | **3.04** (128 scans/s) |
| 2.3 | 3.79 | 3.16 | |

Throughput grows linearly: each size reaches 3 s near 2 scans/s per pair. At 64 pairs the target of 100 scans/s within
3 s is just missed. One pair, with a median of 3 s, had half of the late scans; the other 63 had a p99 of 2.87 and
2.84 s. A pair carries less here than [on one machine](final-figures.md), because a machine's one network also carries
the dealers' 36 MB per scan.

## Against `twinfer plan`

```
twinfer plan chest.twm --pairs 64 --peak-rate 20 --server-cores 4 --dealer-cores 4 --bandwidth-mbit-s 1160 \
    --dealer-bandwidth-mbit-s 1160 --server-bandwidth-mbit-s 1160
```

| | Plan | Measured | Error |
|---|---|---|---|
| Idle latency, s | 1.39 | 1.61, the median of both the steady run and the first scans | -13% |
| Scans/s per pair within 3 s | 1.93 | 1.85 at 4 pairs, 2.0 at 16 | +4%, -3% |
| The same with one weight mask per scan | 1.09 | About 0.31 | **Far too high** |
| Scans/s per dealer | 1.80 | 2.3 to 4.0 in its best 20 s | **-22% or more** |
| CPU per scan at 105 to 128 scans/s: server; dealer, s | 0.194; 0.130 | 0.189; 0.127 | +3%; +3% |
| The same at 20 scans/s | 0.236; 0.130 | 0.282; 0.143 | -16%; -9% |
| Memory of a server, MiB | 1,226 | 1,065 resident | +15% |

The dealers sent 1.3 to 2.3 Gbit/s, more than the plan was given. The model has neither packet loss nor slow pairs, which
probably explains its error with one mask per scan.

## Cost per node as the fleet grows

`bench/pair/scale.py` runs `models/chest_small.onnx` on one 32-core machine for 20 s, at 0.2 scans/s per pair and with one
dealer per two pairs. Other work overloaded the machine. Values are means over the nodes.

| Pairs | Succeeded | p99, s | Server: CPU ms/s; MiB; descriptors | Dealer: CPU ms/s; MiB; descriptors |
|---|---|---|---|---|
| 4 | 17 of 17 | 1.52 | 29; 53; 18 | 2.9; 35; 16 |
| 64 | 250 of 250 | 0.67 | 17; 53; 20 | 1.9; 48; 24 |
| 256 | 992 of 992 | 0.81 | 16; 52; 20 | 1.9; 45; 24 |

The vendor's upload does grow, since it sends every server its share: 1.6 s at 64 pairs and 11.5 s at 256.
