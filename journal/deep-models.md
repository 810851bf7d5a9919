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
