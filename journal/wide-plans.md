# Rings of more than 32 bits between the servers

EfficientNet and MobileNetV3 miss the tolerance in 32-bit rings by factors of 3 and 80 (the design study). The program, the evaluator and the
lattice had [64-bit words](wide-words.md), and the plan refused them. Models that fit 32 bits had to keep their speed and their digests.

| Question | Options | Choice |
|---|---|---|
| Words of tensors | Per tensor; per plan; always 64 bits | Per plan, from its widest ring. Per tensor, every sum and convolution needs four combinations, and one opening can serve convolutions of both widths. Always 64 bits would lose Winograd's algorithm and double ResNet-18's tensors |
| Words in a gate's circuit | A second interpreter with 64-bit lanes; a type that each description widens; pairs of 32-bit registers | Pairs. One new instruction gives the carry, the compiler drops the upper halves that nothing reads, and no description changed. With an explicit type, a forgotten widening is wrong only above bit 32 |
| Wide gates with dealers | Tables for each; tables where a gate fits 32 bits; the OT gates on a dealer's OTs | The OT gates, for the whole plan. Splines need a dealer's OTs anyway |
| A dealer's OTs | Send both pads to a corrected sender; one correction | One per pad bit. The sender takes the difference of its pads from its own seed |
| Where a party expands them | Once, into the gate's state; in each round | In each round, 256 KiB at a time. Kept, they would take the memory of a pair's bundle |
| The weight mask `B` | One stream of 64-bit words; a second stream for the upper halves | A second stream. A plan can be wide while its triples are not, and both must see the same lower halves |
| Pads that exceed a chunk | Larger chunks; smaller pieces | Smaller pieces, down to one block. A spline stores up to 3,900 bits per element, and 16 blocks fit a chunk only up to 1,024 |

## Costs

MobileNetV3 in 38-bit rings sends 207 MB each way with dealers and 353 MB from the dealer, against 210 MB online without. So **dealers save no
online bytes in a wide plan**, while a ReLU on tables takes 80 bits instead of 250. They save the generation: in one local run on loaded cores
(Intel family 6), a scan took the servers 2.3 and 1.5 core-seconds and the dealer 0.6, against 11.4 and 10.0 without dealers. Table gates for the
ReLUs of wide plans are the next step if a deployment with dealers needs them.

The digests of the known answer and of 40 random plans did not change with this work.

## What failed

- Wide gates first kept the limit of 1,024 stored bits, which excluded most short gates above 36 bits. Lifting it took MobileNetV3 from 358 to 342
  flights, for 1.9 MB, together with the complete search of the splines' forms.
- `twinfer model inspect` and `measure_scan` built shares and pads of 32 bits by themselves, and aborted on the first compiled wide model.
- Creating a plan took about a third of `measure_scan`'s time on MobileNetV3, in the ordered maps and small vectors of the circuit's compiler.
  They are a hash map and inlined vectors now.
