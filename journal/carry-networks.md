# Carry networks and the price of an OT

## Problem

A saturated pair is bound by its cores, and 59% of their time goes to ResNet-18's 113M OTs (`perf`, Intel family 6, loaded). The gates compare only
61M bits. The cost model priced an OT at 1 online bit, which fitted `ferret_b12` on 32 cores. But busy servers choose `ferret_b9` or `ferret_b10`, where an
OT sends 2.2 or 1.2 bits and takes 10 to 17 ns. So halved digits, which save 2.2 bits per further OT, gained no bytes and lost time.

A higher price alone did not help, because the gates had only two forms: two levels with about 1.8 OTs per compared bit, and one level with 1 OT and half as many
bits more. The second gave 82M OTs for 47.0 MB online, instead of 113M for 34.6. That is also why the large pair of [the capacity runs](capacity-figures.md) sent
7 to 9 MB more: on 5 Gbit/s the cost model took short gates.

All figures here are counts, unless they name a CPU. MB are each way per scan, and bits per element are for both directions.

## The networks

Any level can commit further bits of the input, not only the first. A formula that continues a shared carry through `n` such bits takes `n + 1` OTs and one bit less than
a carry of `n + 1` bits. A digit on top of a formula takes one OT, not two: only its propagate bit is an input, since each side knows its carry while it propagates.

| An 11-bit carry: bits; OTs | 1 level | 2 | 3 |
|---|---|---|---|
| Digits and a join, as before | 78; 11 | 51; 17 | |
| A chain | 78; 11 | 57; 12 | 50; 13 |
| **A chain with digits on top** | 78; 11 | 54; 13 | 47; 14 |

Dynamic programming over widths and levels chooses among all three. Inspecting DenseNet-121 takes as long as before (1.4 s, one run each).

The *chained* Requantize runs one network through the low and the middle field, and ends it in the test of the high field. It replaces the [long gate](long-gates.md),
which spent a level on its extension. With candidates for that, five flights do what took six, and the sixth becomes another level of carries.

| 28 to 28 bits, shift 12, 10 activation bits, a guard bit and the out-of-range bit | Flights | Bits | OTs |
|---|---|---|---|
| Before | 3; 4; 6 | 353; 253; 218 | 41; 54; 55 |
| Now, with an OT at 1 bit | 3; 4; 7 | 354; 255; 203 | 41; 50; 49 |
| With an OT at 3 bits | 5; 6 | 251; 225 | 41; 41 |

## Each change's own gain

Chest ResNet-18 without dealers, in the order of the changes. The bytes of generation are 4.6 MB plus the OTs'.

| | 1 Gbit/s: flights | Online MB | OTs | 5 Gbit/s: flights | Online MB | OTs |
|---|---|---|---|---|---|---|
| Before | 88 | 34.64 | 113.2M | 63 | 46.94 | 82.2M |
| Networks and chained gates, at the former prices | 89 | 34.40 | 99.8M | 64 | 46.63 | 82.6M |
| (The same with OTs at 2, 4 and 8 times the price) | 89, 90, 90 | 35.05, 36.42, 37.87 | 92.5M, 82.2M, 77.6M | 63, 63, 71 | 47.0, 47.7, 43.2 | 82.0M, 80.7M, 77.5M |
| An OT costs `1.5 + 2 g` bits, and the weight of latency follows the service time | 90 | 35.91 | 85.0M | 86 | 38.82 | 76.9M |
| The high field's parity joins the top link, and a known carry is opened early | 91 | 35.54 | 84.8M | 85 | 38.89 | 78.1M |

With `ferret_b9`, a scan sends 51.6 MB instead of 56.4 on 1 Gbit/s.

**The weight of latency** was the same on every link, so a flight's price in bits grew with the bandwidth. By Kingman's bound, a second of delay costs a pair as much of its rate as
`2.3 (service time / slack)^2` seconds of service do. That is 0.16 for ResNet-18 on 1 Gbit/s, near the calibrated 0.2, and 0.015 on 5 Gbit/s. The large pair was
giving 8 MB and 4M OTs for 0.3 s that its queue did not need.

## Measured

Three saturated pairs with 4 cores per server and 1 Gbit/s, on an otherwise idle Zen 3 VM (family 25), by `bench/pair/capacity.py --saturated-s 20`. The builds alternated three times, with windows of 16 s, empty pools
and verified results. They differ in this entry's changes and in [those for restarts and row bands](restart-and-bands.md).

| | Scans/s | Core-s per server and scan | Cores idle, % | Link idle, % |
|---|---|---|---|---|
| Before | 4.54, 4.69, 4.95 | 2.48, 2.41, 2.23 | 6, 6, 8 | 34, 31, 28 |
| **After** | **5.29, 5.42, 5.53** | 2.03, 1.94, 1.88 | 11, 12, 13 | 27, 24, 24 |

The medians differ by 16%. The cores now idle more, and we did not find out why. The large pair's rate and the rate at a p99 of 3 s were not measured.

## A regression of stored DenseNets

A DenseNet-121 that release 0.2.1 had compiled took 470 flights instead of 386. Gates beside the critical path became long if they fitted beside *nominal* critical gates, but those
were short. The slack is now measured against short gates, and the largest tensors take it first. That file takes 386 flights again, and 368 MB instead of 358.

The `Threshold` gate also took a pair's prices with dealers. With its own, DenseNet-121 sends 137.9 MB online instead of 141.1.

## What lost

| Idea | Result |
|---|---|
| A better shape for a one-level formula | A beam search over all trees and both orders of each product found none: 39 corrections for 8 bits and 78 for 12, against 39 and 77 |
| A plan for each session's LPN set | The best prices are about 1, 2, 4 and 8 for the four sets. One price of 3.5 is within 3% of the fewest bytes with each set, and within 10% of the fewest OTs. A server would have had to plan again after each handshake, and to reserve memory for four plans |
| One OT for the low carry's conversion and its link | 1 of 34 OTs, but its pad would have two words. Not built |
| Merging the extension's correction with the share of `E` | The share depends on a top bit of each side, so the mask cannot be fixed offline (formula) |
| Testing the output, instead of the input, for the out-of-range bit | The test needs the same carry again |

The wrong guess was that the frontier is flat: a first estimate had chains and trees within 1% at 3 bits per OT. It missed the mixed networks, and the 9 OTs of the selection.

## The distance to the floor

The design study's floor is 70M OTs and 32 MB. With free flights (`--round-trip-ms 1`), the plan has 138 flights, 83.7M OTs and 39.0 MB. The rest is the out-of-range bit's high field,
2.3 MB of lattice messages that only hashed masks would save, and carries at 4.3 bits per bit instead of 4.
