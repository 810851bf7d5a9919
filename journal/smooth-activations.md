# Compiling smooth activations and products

## Problem

A vendor's trial of release 0.2.1 found 8 of 27 chest X-ray architectures accepted, all plain ReLU classifiers. The design study showed that
`Spline`, `Product` and `Gather` suffice, with a prototype that knew each architecture's Python class. The compiler has only an ONNX graph.
All figures are from an Intel family 6 machine under load, one compilation each, on 128 calibration scans.

## Recognising a function

| Option | Verdict |
|---|---|
| One pattern per activation | GELU alone has at least four spellings, and hard-swish three |
| **Compose the element-wise nodes that derive from one tensor, and analyse the result numerically** | One mechanism for all 19 spellings of the tests, also Mish, ELU and `x / (1 + exp(-x))` |

The importer defers such a node until another kind of node reads it, and then samples the function. It subtracts the two asymptotes. An even rest
gives a rectifier spline. Any other rest gives a saturating spline beside a ReLU, which takes about twice the flights. Without linear tails, the node
goes to its own importer, so `x * x` is a product, and a lone `Exp` a refusal. The float graph interpolates a table of 2^14 segments, which is within
2e-5 of ONNX Runtime. Leaky ReLU keeps its two ReLUs, so that such models keep their programs.

A Sigmoid runs at the client only if everything after it can. A dataflow pass decides that before the import. So ensembles of scores, which were
refused because the client would see each member's logits, needed no code of their own. An inner softmax and log-sum-exp pooling are a tree of
`b + softplus(a - b)`. A maximum, an exponential and a logarithm would take fewer flights, but a logarithm needs one table per three octaves.

## Rings

A product or a large pool is followed by a truncation, whose scale is a power of two times its input's. A secret multiplier, as for shortcuts, would
need 14 more bits. The clamp is omitted if the proved range is at most twice the calibrated one.

A ReLU network takes 38 bits only after 32 have failed with weight residuals, so its program stays. A network with splines or products takes them as
soon as 32 would need a residual.

| What failed | Symptom | Fix |
|---|---|---|
| Outputs in 32 bits | MobileNetV3's last layer had a predicted miss rate of 0.22 | Accumulate in 36 bits, and truncate |
| A residual's quotient limited to 30 bits | The search dropped two layers' residuals without telling the allocator. Errors were 7.5 times the prediction | Drop the quotient's lowest bits. The ratio became 1.04 |
| An unchecked lower end of the inverse deviation | Rounding the smallest sum of squares down to 0 removed its range check | Round it up |

## Tables

The design study estimated a table's error from samples, as a variance and a mean per channel. The compiler sums the signed gradients in 8,192 bins of
the input. Their product with a table's errors is that table's first-order effect on the score, with all correlations. It takes the fewest segments
that add at most the variance of the rounding: 16 or so in ConvNeXt's first layers, 32 to 128 in MobileNetV3, and 128 to 256 in EfficientNet.

EfficientNet-B0 still had a predicted miss rate of 8e-4 with the largest tables and weight residuals everywhere. Two changes brought it below 3e-4
with few residuals. The variances are in units of 1e-9, and the ranges of the two runs differ a little.

| Change | Variance before | After |
|---|---|---|
| The next convolution's bias cancels each channel's mean error, per position in small padded tensors | 2,610 in the 16 layers before a depthwise convolution | 1,530 |
| A vector takes up to 8 tables, or 15 for a rectifier | 580 in the first squeeze-and-excitation block | 12 |

The guess was that the first would remove nine tenths, since those channels are nearly constant. What is left is independent rounding at the step that
a table of 2^18 entries allows.

## Normalisations

LayerNorm is four nodes: a rescale to one range, centering, the inverse deviation and a product. The inverse deviation thus gets its bits from the
same allocation as an activation. Instance and group normalisation put each group's elements into the channels first. A residual stream that a
LayerNorm reads shares that rescale, at the price of a secret multiplier for its shortcut. In ViT-Ti's draft, that change together with faster
gates and a grouped maximum took 954 flights to 748; they were not measured apart.

A softmax cancels the bias of the keys, and an instance normalisation that of its input. The Hessian's moment for that bias is then float32 noise,
and dividing by it gave bias corrections that put all 96 validation scans of ViT-Ti out of range. Such a bias now counts as having no effect.

## Resampling

Every upsampling, flip and padding is one node, in which an output mixes two inputs along each axis. Each bit of the weights is one `Gather`, so
`align_corners` is exact too. A transposed convolution inserts zeros and convolves. One channel per phase would open a quarter of the elements, 1.4
instead of 5.5 online MB of the U-Net's 96. But the phases must then share their scales, which takes another gate and opening, about 4 flights. By the
latency model that is no gain, and it was not built.

## Attention

The importer's views may split the channels into digits, such as heads, between a Reshape and the two MatMul nodes. Those and the Softmax become
one node, whose lowering has its own entry. Position biases, windows and constant queries came [later](windowed-attention.md).

## The vendors' architectures

The trial's 29 exports have random weights. Ten plain ReLU classifiers were accepted before, and were not run again.

| Exports | Result |
|---|---|
| MONAI's U-Net at its size; at 48 to 96 pixels SE-ResNeXt-50, a ResNet-34 U-Net, two ensembles, a flip average and a normalised embedding | Compile |
| EfficientNet-B0, MobileNetV3, ConvNeXt-T | Compile as fine-tuned models at 224 pixels; the random exports were not tried |
| JF Healthcare, at 128 pixels | Its logits reach 1e8 on ordinary scans. It compiles with batch statistics from 48 images instead of 4 |
| EfficientNetV2-S, at 96 pixels | Imports, but is refused after minutes: its logits reach 16,000. With 48 images, the predicted miss rate is still 0.04 |
| PSPNet | Imports; too large to calibrate on this machine |
| Swin, SigLIP, RAD-DINO at 518, RetinaNet | Refused within 5 s: windows, constant queries, 1.9e9 tensor elements, and joined anchors |
| Later: Swin-T and MobileNetV3 at 224 pixels, SigLIP at 64 | Compile. The random EfficientNet-B0, and PSPNet at 128 pixels, were stopped before they ended |
| Two views, metadata | A second input, by design |

## What lost in the design study

| Idea | Result |
|---|---|
| At most 64 segments, and a window chosen by its tail | EfficientNet's error was 0.088, even with 48-bit rings |
| A direct table | About 2^13 entries; the one-hot vector alone takes 53,000 bits |
| 32 bits with weight residuals | Errors of 0.030 for EfficientNet and 0.80 for MobileNetV3 |
| No lower limit on a tensor's bits | A saturated gate got none, and scores were wrong by 0.97. Factors now get 8 bits, and a table 2^8 entries |

The study's classes of channels, which saved 7% of EfficientNet's bytes, are not built.
