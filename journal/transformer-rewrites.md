# Fewer flights and bytes for transformers

## Problem

ViT-S/16 was predicted at 16.1 s, of which its 816 flights take 12.2. On an idle Zen 3 pair, three convolutional networks took 7% to 18% more than predicted
(docs/models.md), so ViT-S could miss its goal of 16 s by seconds. The figures below are counts from `model inspect`, without dealers, and no timings.

## Changes

| Model | Compiler | Flights | MB each way | Predicted s |
|---|---|---|---|---|
| ViT-Ti | Before | 742 | 652 | 13.42 |
| ViT-Ti | The weights center the stream | 692 | 640 | 12.64 |
| ViT-Ti | And only the class token at the end | 681 | 590 | 12.31 |
| ViT-S | Before | 816 | 1,203 | 16.09 |
| ViT-S | Both | 743 | 1,099 | 14.75 |

ViT-S's largest error on 310 scans went from 0.0036 to 0.0030. ViT-B's figures in the manual predate both changes.

**Centering.** A LayerNorm truncated its mean, in two flights. If only centerings read a residual stream, each layer that writes it can subtract its own mean
in its weights and bias, as the design study proposed. The rounding errors' mean then stays, which is ordinary noise to the bit allocation. ConvNeXt's depthwise
convolutions read its stream and feed its norms, so it gains this only in its stem.

**The class token.** After the last keys and values, only one of 197 tokens reaches the output. A backward pass finds the nodes of which only the first position is read.
It runs only if it reaches an attention, so other models keep their programs. A class token at another index, or a mean over the tokens, gains nothing.

## Compile time

ViT-B took 3,336 core-s. In a profile of ConvNeXt-T, the integer evaluations took about 40% and the float products 23%. Three changes followed: one evaluation per validation
scan instead of two, a table of a spline's values for large tensors, and a bias that is copied by rows. With the rewrites, ViT-S went from 1,182 to 711 core-s on a loaded
Intel family 6, in one compilation each; the changes were not timed apart. A fixed 3 GiB would have limited ViT-B's gradients to about half of 16 cores (estimate), so the limit now
follows the machine's memory. No compilation was timed on 16 cores.

| Not built | Why |
|---|---|
| The reference's convolutions in 52 bits, with IFMA | They are 45% of an integer evaluation of ViT-B. But the reference defines every result, and would then depend on one more bound |
| Squares of narrow shares; plaintext slots for the matrix triples | The design study estimates -35% and -70% of their bytes. Both change the protocol |

## A failed measurement

Compiled programs with zero weights stood in for the models on the idle machine, since no timing depends on a value. With zero weights, every LayerNorm has the deviation 0, so each scan was
out of range, and the script expected logits. ConvNeXt-T, ViT-S and ViT-B therefore have no idle latency. They did publish, fill their default pools and answer.
