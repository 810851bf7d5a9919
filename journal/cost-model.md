# One cost model for gates and widths

Four unrelated constants chose the gates: 2 bits per OT, 6 dealer bits per online bit, 48 dealer bits per flight of a rectify
gate, and the compiler's own slopes. None knew the link or the model. Without dealers, ResNet-18 had to lose 4 MB, while
ResNet-50 and DenseNet-121 had to lose flights at the price of bytes. One price for a flight cannot do both.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the link is stated | The model file; each server's settings; the handshake; the cluster file | The cluster file. A vendor does not know the link, and a server builds its plans before it has a session. The handshake compares the values, and orders carry them, so dealers need no restart |
| The price of a flight | Half of the link's bits in that time, as the [first short gates](short-gates.md) had; the model's bytes per flight; by the slack under the latency target | By the slack. The first cost ResNet-18 2.9 MB, and the second is nearly equal for all five models (formula) |
| Gates in parallel | Each gets the full price; an exact search over cuts; critical gates at one depth share it | They share it, in one linear pass. A path that becomes critical only through the savings is missed |
| The price of an OT | 2 bits; 1 bit | 1 bit: 0.4 MB less for 8M more OTs in ResNet-18. A faster link raises it |
| Arithmetic | Floating point; integers | Integers, so that every machine derives the same plan |

The form of the latency's weight follows from the [capacity model](capacity-model.md): for ResNet-18, one flight costs a pair as
much of its rate as about 2.2 Mbit do. The constant is calibrated, not derived. It gives 3 Mbit, because a scan with less latency is
also more likely to survive a fault within the target.

## Each change's own gain

From `twinfer model inspect`, in the order of the changes. MB are each way per scan, with generation. Two changes of the
generation came in between.

| Chest ResNet-18 | Flights | MB | OTs | With dealers: flights; MB |
|---|---|---|---|---|
| Before | 83 | 51.96 | 116.7M | 80; 17.67 |
| The cost model, with four short gates | 79 | 52.26 | 116.9M | The same |
| The input is reduced exactly | 80 | 51.29 | 114.5M | 81; 17.18 |
| (A larger LPN instance) | 80 | 49.00 | | |
| Lowest digits in two halves, and shared products in a join | 80 | 48.47 | 107.7M | |
| The compiler's slopes come from the gates | 80 | 48.51 | 105.2M | 81; 17.09 |
| Ranges may double a layer's variance to save headroom, instead of 1.5 times | 80 | 48.23 | 104.9M | 81; 17.03 |
| An OT costs 1 bit | 80 | 47.72 | 112.5M | 81; 16.97 |
| (Shorter lattice messages) | 80 | 47.12 | | |

Each row that compiles again is one compilation, and integer widths move it by about 0.2 MB. The new slopes gained nothing
measurable; they only remove the second model.

| Fine-tuned ResNet-50 | With dealers: flights; MB; dealer MB | Without: flights; online MB |
|---|---|---|
| Before | 231; 107.5; 482 | 235; 251.2 |
| The cost model | 228; 104.4; 537 | 213; 253.3 |
| Weight residuals are proved not to clamp, and only shift | 216; 93.8; 509 | 211; 217.1 |
| Cheaper carries, new slopes and the OT's price | 217; 93.7; 503 | 212; 212.9 |
| Residuals of 5 bits where those suffice, instead of 8 | 216; 93.2; 477 | 211; 212.1 |

The doubled variance gave this model 218 flights, so a model whose rings are full keeps 1.5. A residual's gate used to clamp at
2^28 although only 2^30 was proved; it now covers the proved range.

## Ideas that lost, by formula

| Idea | Why |
|---|---|
| A pool that compares before the truncation's carry is converted | Saves 13 bits per element, and adds 9 to each later comparison |
| A pool without truncation | 209 Mbit instead of 157 |
| A third level for an 11-bit carry | 51 bits instead of 52, for a flight |
| A requantize gate with a dealer in two flights | About 2,500 dealer bits, where a chunk allows 1,024 |
| Bounding the input by its shares' top three bits, in no further flight | 0.4 MB for one bit of the pool; the exact gate takes 0.14 MB for 1.6 bits |
| The product of `is_in_range` and the carry in the join | 29 more bits to save 16 |

## Measured

Commit de89c11 against `two-party-baseline`, alternately, three times each, with 4 cores per server and the shaper at 30 ms and
1 Gbit/s. Three clusters ran side by side on a 32-core AMD EPYC, whose CPU times are those of a Zen 3. The difference includes the
changes to tiles, the link and generation between those commits. Each run timed two scans after a first one, with a pool of 2
and pauses of 1.5 to 10 s, so a refill may overlap a large model's scan. Every result equalled `twinfer reference`.

Each build compiled the two ResNet-18s itself. The larger models had their real programs, but only every 251st weight of their large
layers, which changes no work of the servers. The ResNet-50 is `timm/resnet50.a1_in1k` after 552 steps with a sigmoid head.

| One scan, s: median (range) | Target | Baseline | Now | Predicted |
|---|---|---|---|---|
| ResNet-18 | 1.7 | 1.74 (1.71 to 1.78) | 1.59 (1.54 to 1.62) | 1.46 |
| ResNet-18, fine-tuned | 1.85 | 1.83 (1.78 to 1.86) | 1.65 (1.61 to 1.77) | 1.53 |
| ResNet-34 | 3 | 2.93 (2.90 to 2.97) | 2.47 (2.40 to 2.51) | 2.20 |
| ResNet-50 | 5.5 | 5.91 (5.87 to 5.99) | 5.26 (4.99 to 5.46) | 4.38 |
| DenseNet-121 | 9 | 10.05 (9.91 to 10.11) | 8.27 (8.14 to 8.42) | 7.27 |
| ResNet-50 with dealers | 4 | 4.43 (4.35 to 4.45) | **4.24** (4.11 to 4.45) | 3.93 |
| [Three ResNet-18s](parallel-branches.md) with dealers | Within 10% | 3.11 (3.09 to 3.14) | 1.60 (1.50 to 1.64) | 1.71 |

A version's first scan waits for its weight mask: 5 s for ResNet-18, and 25 to 29 s for the two largest models.

| With dealers, 45 s of Poisson arrivals | Offered scans/s | p99, s | MB each way |
|---|---|---|---|
| ResNet-18 | 5.3, 4.9 | 2.45, 2.61 | 17.1 |
| ResNet-18, fine-tuned | 4.2, 4.1, 4.3 | **5.13, 3.69, 3.96** | 20.5 |

Two rows miss, and neither was profiled.

- ResNet-50's flights and admission take 3.3 s. With its real weights and 2 cores per server of a Zen 5, an earlier build with
  216 flights took 3.94 to 3.97 s, so the slower cores are the likely cause.
- The fine-tuned ResNet-18 served every scan from a flat pool, with two thirds of the servers' cores idle and the link at
  about 70%. The shaper and the verifying load generator shared one core.

## The prices

As of `8d5ae15f`.

Most gates have several forms with equal results. For each layer the plan takes the form that costs least on the cluster file's
[`[link]`](../docs/reference/configuration.md#cluster-file). `src/protocol/cost_model.h` sets the prices, in online bits:

| Item | Price |
|---|---|
| A bit between the servers during a scan | 1 |
| An OT | `(1 - w) * (1.5 + 2 * g)`, for its traffic and its CPU time |
| A bit from a dealer | `(1 - w) * g / 3`, and at least 1/12 |
| A flight | `w` times the bits that the link carries in half a round trip: in both directions with a dealer, and in one without |

`g` is the bandwidth in Gbit/s, limited to the range 0.25 to 10. The weight of latency is `w = q^2 / (q^2 + 2 s^2)`, at most
0.75, where `s` is what the delay `d` of the model's flights leaves of the latency target. With dealers, `q` is `d`. Without, it is the larger of
`d / max(g, 1)` and 2.25 times an estimate of the time for which a scan occupies the pair. So a shallow model saves bytes and OTs, and a
deep one flights: `w` is about 0.2 for ResNet-18 and 0.75 for ResNet-34.

A gate without a dealer can take up to three flights beyond its nominal ones, which are priced with `w` of at least 0.1. Gates that run in parallel
share a flight, and parallel splines take the same number. Gates beside the critical path get no credit for a flight. They take what slack remains if
all critical gates are short, the largest tensors first. The compiler takes the cost of each width from the same gates, with an OT at 1 bit. A model
file serves every link.

`twinfer model inspect MODEL.twm` gives these figures, for the measured models. MB are each way per scan, with
generation and the 32 MiB [LPN table](../docs/internals/generation.md#oblivious-transfers). The 4 MiB table adds 0.11 MB per million OTs.

| Model and link | Without dealers: flights | MB | OTs | With dealers: flights | MB | Dealer MB |
|---|---|---|---|---|---|---|
| ResNet-18 | 91 | 42.0 | 85M | 81 | 17.1 | 63 |
| The same, `--latency-target-s 10` | 104 | 40.7 | 83M | 82 | 17.1 | 62 |
| The same, `--latency-target-s 2` | 70 | 48.0 | 91M | 81 | 16.6 | 69 |
| The same, `--round-trip-ms 1` | 138 | 39.0 | 84M | 82 | 17.1 | 62 |
| The same, `--bandwidth-mbit-s 5000` | 85 | 45.2 | 78M | 81 | 17.3 | 63 |
| U-Net on ResNet-18 | 111 | 132.4 | 206M | 115 | 46.9 | 159 |
| MobileNetV3 | 342 | 255.7 | 423M | 343 | 199.8 | 340 |
| EfficientNet-B0 | 529 | 679.5 | 1,056M | 539 | 552.8 | 939 |
| ConvNeXt-T | 501 | 840.0 | 1,397M | 506 | 555.2 | 902 |
| ResNet-50, briefly trained | 203 | 241.3 | 521M | 209 | 90.7 | 412 |
| DenseNet-121, briefly trained | 382 | 287.0 | 546M | 496 | 137.9 | 381 |
