# Attention in windows

## Problem

Swin, which Ark+ uses, and SigLIP's attention pooling were refused. Swin needs windows, a position bias, a mask, rolls and merged patches.
PyTorch's exporters spell all of them as Reshape, Transpose, Slice and Concat.

## Options

| Option | Verdict |
|---|---|
| Match each library's sequence of nodes | Not built. The sequences differ between libraries and exporters, as those of the activations do |
| Move the elements at each Transpose, with one window per row | Not built. A Gather of a linear result needs a rescale of 3 flights first, and the residual sum a secret multiplier after it |
| Attention over all positions, with a mask outside the window | 64 times the logits in the first stage of Swin-T (formula) |
| **Let a view split rows and columns into digits, as it splits channels into heads** | No element moves. The attention's own Gathers take the windows, and the program needs no new operation |

Only operators that act on each position accept such a view. The others refuse it, as they refuse split channels.

- The bias and the mask are one secret `Constant` at the logits' scale. With small queries, a mask of -100 can exceed the bound of their product and so the
  ring of 38 bits. The logits are then truncated first. A mask of -1e9 is refused: clamping it would be exact only for bounded logits.
- A roll is one resampling. The roll back follows a projection, and is moved before it, so the projection stays in the residual sum.
- Merged patches are a strided convolution with weights of 0 and 1. That adds 3.1 million weights to Swin-T, and no operation to the float graph.
- Constant queries are the bias of a convolution with zero weights.

## Cost

timm's Swin-T with random weights, at 224 pixels and on 8 calibration images, compiles in 516 core-s on a loaded Intel family 6. It takes 773 flights and 1,281 MB
each way, of which 723 are generation, and is predicted at 14.7 s. A pair's results equalled the reference. Of 38 test scans, 27 were within 0.0048 of float32, and 11 were
out of range. The four that we examined clamp one or two elements, although their LayerNorms' float inputs resemble the calibration images'. The queries, keys and values
had only 5 bits and get no guard bits, so their rounding errors could reach their limits. With at least 8 bits, as for other factors,
all 38 are in range and within 0.0061, for 765 flights and 1,313 MB. The manual's figures for ViT and Swin predate that minimum.
SigLIP-B compiles at 64 pixels. At its usual 448 it imports, and was not calibrated.

Each window and head has its own matrix triple, since no digest may serve two of them.

## Tests

The random graphs now draw windows, biases, rolls and merged patches, with fixed and dynamic batches. They found no wrong result in the importer. They did find that
a final LogSoftmax of an image is refused with a message about an inner activation, which is still so.
