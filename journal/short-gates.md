# Short gates

An idle pair's latency is mostly flights, at 15 ms each. A gate can skip the level that joins its digits, for more bits. In a small
layer those take less time than the flight. [The cost model](cost-model.md) decides where.

## The present gate

| Requantize 28 to 28, shift 12, 10 activation bits, with a guard bit | Bits | OTs | Stored bits of the late side |
|---|---|---|---|
| Three levels | 227 | 51 | 412 |
| First version: each field is one digit | 418 | 36 | 792 |
| **Digits of rising width, joined by Horner's rule in the same formula** | 320 | 36 | 596 |

A formula evaluates the right operand of each product once more, so one long digit is quadratic in its width. A script that
counts a formula's bits searched all splits into at most five digits. A 12-bit carry takes 77 bits with the digits 4, 3 and 5.
Products of the propagate bits from the top gave exactly the same minima, but need a merge of products in the evaluator.

The halved extra cost lets 32-bit layers take the gate, and the pads stay far below 32 bits. Truncate, reduce and rectify have
the form too. The first build of it gave wrong carries: an upper digit's `carry` is arbitrary while it propagates, which the
two-level join allows and Horner's rule does not. The exactness tests caught that at once.

Seed 1839 of the simulator, whose servers hold two versions in 4 MiB, failed again even with the smaller gate. Its limit is
unchanged. An instruction of a compiled circuit now has 20 bytes instead of 32, and the account of a gate counts its OTs' real
sizes instead of their maximum. The test that compares the account with the allocator is unchanged too.

# The first version

Built in commit bd937b0 and reverted: two versions of seed 1839's model needed 4.65 MB, and ResNet-18 moved away from its target
for bytes.

## The rule

A flight on the reference link is worth 15 Mbit. A scan's bytes also delay other scans and are billed, so the plan spends at
most half of that (`kFlightBits`), with the digit planner's 2 bits per OT. It is a constant and not a setting, because a
plan must follow from the program alone: both servers derive it, and their link settings may differ.

## Gain

`twinfer model inspect` on the same model files, without dealers. MB are each way per scan, with generation. Only the
ResNet-18s have the [narrow pool](narrow-pool.md).

| Model | Flights | MB | OTs | Predicted latency, s | Predicted scans/s of a pair |
|---|---|---|---|---|---|
| Chest ResNet-18 | 83 to 75 | 52.0 to 54.9 | 116.7M to 112.0M | 1.51 to 1.41 | 2.16 to 2.05 |
| Fine-tuned ResNet-18 | 83 to 80 | 63.0 to 64.0 | 140.8M to 139.2M | 1.56 to 1.52 | 1.78 to 1.76 |
| ResNet-34 | 150 to 132 | 82.2 to 88.1 | 179.7M to 168.9M | 2.64 to 2.40 | 1.37 to 1.28 |
| MobileNetV2 | 211 to 186 | 168.4 to 175.7 | 346.7M to 333.0M | 3.88 to 3.54 | 0.67 to 0.64 |
| ResNet-50 | 235 to 233 | 332.1 to 332.8 | 711.8M to 710.6M | 4.95 to 4.93 | 0.34 |
| DenseNet-121 | 502 to 409 | 366.8 to 389.1 | 795.3M to 758.6M | 9.00 to 7.73 | 0.31 to 0.29 |

This is a trade: up to 14% less latency for up to 7% more bytes. For a fleet that its links limit, a `kFlightBits` of 0 gives
the figures on the left. The online CPU time rises by about 4 ms: with the chest model's earlier file, the fastest
scans of `measure_scan` took 52 and 50 ms for the two roles, against 48 and 45.

One scan on a local pair at 30 ms and 1 Gbit/s, with 2 cores per server on a heavily loaded Zen 5, as medians of 5 scans in
alternating runs: 1.79, 1.93 and 1.80 s for the first build, and 1.70, 1.72 and 1.69 s with guard bits in the gates, the narrow
pool and short gates. The prediction's gain is 0.15 s, and the measured one about 0.10 s. The steps were not timed separately.

## Limits and failures

A short gate's pads grow with the width of its fields, and a gate whose pad would exceed 32 bits keeps three levels. Wider pads
would need a second word from the OT hash. A layer beside the critical path gets a short gate too, and gains nothing from it.

The simulator's seed 99 failed at first: two versions of its residual model needed 4,228,544 bytes with the larger pads and
circuits, and its servers have 4 MiB. Compiled circuits kept the spare capacity of their vectors, which they now release.

`ThreeTimesTheSupplyIsDelayedOrRefusedInFlatMemory` then exceeded its 10%: 556,924 bytes against an early peak of 498,748.
Under load the peak was flat, at 503,548 bytes from 40 to 240 s. The rest came after the load, when the pool filled from 4 to 9
bundles, which smaller bundles had hidden. The test now holds each of the two phases within 10% of the same phase after a
shorter load.
