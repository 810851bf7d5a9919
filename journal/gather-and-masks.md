# Gather, and masks as results

## Problem

Upsampling, transpositions, slices and reflected padding move elements without arithmetic. The design study's `Gather` is one index per output element, and
a U-Net's tensors have millions, against a limit of 1 MiB for a version's description. A segmentation also has more outputs than the 32,768 that a result allowed.

## The map

| Option | Result |
|---|---|
| One index per element | 1.6 million for one upsampling of the U-Net (formula) |
| One list per row, column and channel | Has no transposition, so no attention heads, patches or pixel shuffle |
| Strides, as in numpy | Has no reflection, clamped border or permutation of channels |
| **A mixed-radix index with a list of offsets per digit** | Chosen. It has all of these. That upsampling takes 288 offsets |

The plan stores a `Gather`'s result instead of adding a kind of term to every expression. A stage's dependency is the hull of each digit's offsets, so an upsampling still
starts before its input is complete. The triples of a `Product` reuse the step for their own order.

Not built: opening a tensor before its `Gather`, as a concatenation does. A nearest-neighbour upsampling would then send a quarter of the bytes, but the lattice would need masks that repeat.

## Masks

| Option | Result |
|---|---|
| Raise the limit for heat maps | A map needs scores and a floor, and is stretched between its extremes. A mask has neither, and an absolute threshold |
| **A flag on a map output, with its own limit and keys** | Chosen. The client, the spool and the result's digest did not change |
| Run lengths in the JSON | Smaller, but without probabilities. The size of either form depends on the mask, as that of a heat map's JSON does |

The overlay draws every mask of every result, so its work still depends only on the model.

`infer` printed each result before it started the next scan, and a mask's digits take a time that depends on its values. Servers see when a scan starts, so a separate
thread now prints, and scans wait only once 16 results are unprinted.

At the limit of 2^22 cells, a result's JSON had 45 MB. A local gateway answered in 3 to 4 s, with the test's parsing, and peaked at 0.8 GB. Its status page first read
25 whole records at once, and now reads one at a time.

## Runs

Each model ran three scans on a local pair in each listed mode, and every result equalled `twinfer reference`. Both servers, the dealers and the link shared 4 cores of a loaded
Intel family 6, so the times are no latencies of an idle pair. They are of the second and third scan, at 30 ms and 1 Gbit/s.

| Model | Flights | MB each way: online, generation | Predicted s | Measured s: no dealer | With dealers | Peak memory of a server without dealers, GB |
|---|---|---|---|---|---|---|
| U-Net | 105 | 96, 41 | 2.2 | 4.6 to 4.7 | 2.2 to 2.3 | 2.4 |
| MobileNetV3-L | 356 | 213, 54 | 6.6 | 11.1 to 11.7 | 7.8 to 7.9 | 6.0 |
| EfficientNet-B0 | 560 | 620, 115 | 11.8 | 24.7 to 25.7 | 15.7 to 15.8 | 14.6 |
| ConvNeXt-T | 519 | 570, 275 | 10.9 | 21.8 to 22.3 | Not run | 10.6 |
| ViT-Ti/16 | 753 | 402, 243 | 13.5 | 23.6 to 23.7 | Not run | 9.5 |
