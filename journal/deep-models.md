# Deep and branching models

## Problem

DenseNet-121 has 58 dense layers. Each is concatenation, batch normalisation, ReLU, 1x1 convolution, ReLU and 3x3
convolution. Lowered node by node, a layer takes 12 flights: the 3x3 result is rescaled (3) and opened (1) for the
normalisation, before two ReLUs (6) and two openings (2). By arithmetic that is over 700 flights, or 10.9 s at 30 ms,
before any byte is sent. The target is 10 s.

## Options for the first normalisation

1. **Fold it into a copy of the previous 3x3 convolution (chosen).** Only the newest 32 channels are on the critical
   path. The copy shares the original's opening, so it costs multiplications and no scan bytes. The older channels take
   the 12-flight route, but start 8 flights earlier. Result: 8 flights per layer and 497 in all.
2. Copy the convolution for every later layer. No rescaling at all, but up to 24 copies of each convolution. Not built.
3. `relu(a * x + b) = |a| * relu(+-x + b / |a|)`, with `|a|` folded forward. No product at all, but the sign of each
   secret factor would be public, and every gate would run in the convolution's wide ring. Not built.

The rule is general: an affine map of a concatenation or a sum copies the convolutions that are within four flights of
the latest part. Copies may at most double the weights.

Measured on an idle pair at 30 ms and 1 Gbit/s: 8.8 s, of which the flights are 7.5 s. The default memory limit and bundle
timeout were enough for a bundle of 477 MB.

## Openings of a concatenation

Each feature map is read by every later layer of its block. Opening each concatenation would send about 9.5 million
elements per scan (computed), and opening each part once sends about 0.9 million. The plan therefore builds the opening
of a concatenation from its parts' openings. Each value still has one mask and one opening. The parts of the second
concatenation, before the 1x1 convolution, are also opened separately, so the older channels leave early.

## Smaller rewrites

- An average pool moves before a 1x1 convolution. DenseNet's transitions then need no rescaling, and a quarter of the
  multiplications.
- An input mean cannot be folded into the bias of a padded convolution: the border differs. Leaving it as an affine map
  costs 4 flights. It becomes a secret bias per position instead, which costs model size only.
- An average pool with partial windows needs a public factor per row and column. A new operation would have touched the
  format, both evaluators and the protocol. A weighted sum of cropped and padded sums does it with existing ones, and
  loses a few bits in the interval proof.
- LeakyRelu is `relu(x) - slope * relu(-x)`, rescaled: 7 flights instead of 3. Distributing the next convolution over
  both terms would save 4 flights for four times the multiplications. Not built, since none of the test models has it.

## Import

Reshape and Transpose change only a view: the ONNX dimensions and the order of the node's axes. Each consumer checks
the view that it needs. That replaced pattern matching, and covers channels-last models, computed Reshape chains and
`flatten(2).mean(-1)` with one mechanism. Computed constants may be at most six times the stored ones, plus 2^24
elements, so a small file cannot make the compiler allocate gigabytes.

## Second measurement, with one product per convolution and paced refills

All eight models stayed bit-identical to the reference, and within 0.005 of float32. The first timings looked like a
regression, and paced refills were the first suspect. That guess was wrong: DenseNet's pool held 6 bundles before and
after each scan. The cause was CPU steal. Nothing else was pinned to the 6 cores, but with a load average of 70 to 100
on the other 26, the host withheld up to 30% of their time. The ImageNet ResNet-18 took 2.32, 2.55, 2.94 and 3.29 s at
0.75, 2.4, 5.5 and 7.6 s of steal. Pinning does not isolate a benchmark here; read the steal column of `/proc/stat`.

| Median, s | Load average 30 to 100 | Steal below 1% |
|---|---|---|
| ResNet-18, chest | 1.53 | 1.43 |
| ResNet-18, ImageNet | 2.83 | 2.27 |
| ResNet-34 | 3.18 | 2.56 |
| ResNet-50 | 6.53 | 6.18 |
| DenseNet-121 | 10.33 | 8.65 |
| MobileNetV2 | 4.18 | 3.70 |
| VGG-11 | 1.32 | 1.31 |
| SqueezeNet 1.1 | 2.01 | 1.81 |

Training for a fixed time failed for the two networks without batch normalisation. VGG-11 got 54 steps and stayed at
chance. SqueezeNet's first run (191 steps) collapsed: 98% of its float32 logits were 0 and the largest was 0.0004, and it
compiled to 5.8 MB each way. The second run (50 steps), which the table in `docs/models.md` uses, is also at chance and
needs 14.7 MB. The weights of the first measurement needed 21.9 MB. A fixed step count would be reproducible.
