# Which ONNX graphs to accept

## Windows (fault 12)

The compiler validates against its own float graph, so it cannot see a misread attribute. 9,000 random one-dimensional
windows compared 0.1.0's formulas with ONNX Runtime 1.32 and `onnx.reference` 1.24:

| Form | ONNX Runtime | `onnx.reference` | Decision |
|---|---|---|---|
| Pool, `SAME_*`, padding below -1 (`UPPER`) or -2 (`LOWER`) | Crops the start of the input, or fails | Differs or fails | Refused |
| Pool, `SAME_*`, a smaller negative padding | Equal, or fails | Differs or fails | Accepted |
| Pool, `SAME_*`, dilated | Differs: it ignores the dilation | Equal, different or failing | Refused |
| Conv, `SAME_*`, padding below -2 (`UPPER`) or -3 (`LOWER`) | Differs | Equal | Refused |
| Conv, `SAME_*`, a smaller negative padding, as in a 1x1 shortcut with stride 2 | Equal | Equal | Accepted |
| AveragePool, last window beyond asymmetric pads, with `count_include_pad` | Equal, but 1.23 differs | Differs | Refused |
| AveragePool, any other last window beyond the padding | Equal | Differs with `count_include_pad`, or by 2 or more | Accepted |
| MaxPool, `SAME_LOWER`; or stride 1 with asymmetric pads | Equal | Differs in 147 of 233; in 10 of 951 with explicit or no pads | Accepted |
| Conv, `SAME_*`, dilated | Fails | Equal | Accepted |

Following ONNX Runtime was rejected: its results contradict the specification there, and a vendor may have validated with
another runtime. The two MaxPool forms stay, although the runtimes disagree: the specification's formulas settle them, ONNX
Runtime follows those, and such models compile correctly.

**The report that AveragePool differed from both runtimes is reproduced only with an older ONNX Runtime.** With
`count_include_pad`, `ceil_mode` and random pads, the formula equalled 1.32 in 2,500 of 2,500 two-dimensional pools, and
`onnx.reference` differed in all 722 whose last window extends beyond the padding. Wrong guesses: ONNX Runtime's blocked kernels
for 16 channels (800 of 800 equal), our folding or integer lowering (150 of 150 models compiled by 0.1.0 were right), and
ONNX Runtime's fusion of a pool with a Pad, a normalisation or a convolution (462 of 462 graphs equal). A second search, over
opsets 10 to 21, counted the pools that differ from our formula if the last window extends beyond the padding:

| `count_include_pad` | Pads | 1.32 | 1.23.2, opset below 19 | 1.23.2, from opset 19 |
|---|---|---|---|---|
| 0 | Any | 0 of 160 | 0 of 82 | 0 of 78 |
| 1 | Symmetric | 0 of 39 | 25 of 25 | 0 of 14 |
| 1 | Asymmetric | 0 of 107 | 52 of 52 | 48 of 55 |

The last row is the reported form, and stays refused: a vendor's own result depends on the release at every opset. The first
version also refused the second row and part of the first, which 0.1.0 compiled correctly. The second is PyTorch's
`AvgPool2d(ceil_mode=True)`, and PyTorch 2.16 equalled 1.32 in 14 of 14 such pools. From opset 19, 1.23.2 also differs for
asymmetric pads without such a window (96 of 274). The specification is clear there, so that form compiles.

With the first version's refusals, of 2,000 random graphs for each operator, 1,832 (Conv), 1,637 (MaxPool) and 1,603 (AveragePool)
gave ONNX Runtime's result. The rest were refused with a cause, or ONNX Runtime could not run them. None differed.
`tests/test_onnx_windows.py` runs the first 200, and the reported cases.

## Selecting channels (fault 15)

Split, Slice, Gather, Tile, Expand and broadcasting all reduce to one function that selects indices along an axis. A new
operation in the integer program would be free, but needs a step in both protocols. Instead, a selection is a 1x1
convolution that folds into the convolution before or after it, and a repetition is a concatenation. So a repeated gray
channel or a sliced logit costs nothing, and only a selection between two non-linear nodes costs a convolution. A crop and a
reduction by a power of two are depthwise convolutions. Other resizes have weights that depend on the position; the client
resizes anyway, so the error says to declare them.

## Quantized models (fault 15)

Treating a QuantizeLinear and DequantizeLinear pair as the identity is wrong twice. Its saturation is often the network's
only ReLU, so it becomes a clipped ReLU. And its rounding changes scores: the bundled model, quantized per channel to 8
bits by ONNX Runtime, was 0.011 away from the program. Reproducing the rounding is not possible, since any error before a
rounding step can change its result. So the float graph keeps the rounding (and equalled ONNX Runtime's logits within 1e-4
in three such exports), and the compiler measures what omitting it does. A first version allowed the whole tolerance on the
calibration images, which leaves nothing for other scans; the limit is a third. Expect 8-bit activations to need a larger
tolerance. Integer operators such as QLinearConv are refused.

## Real exports

40 small modules with preprocessing and output wrappers, and 6 architectures, went through both of PyTorch 2.16's
exporters, and their float graphs were compared with PyTorch. None differed. The first run added GatherND (the default
exporter's channel indexing), Softplus and Sigmoid of a constant (learned temperatures), and Relu on scores. Still refused:
a resize from 32 to 24, a final Tanh and ShuffleNet's shuffle.

## The list of unsupported nodes (fault 20)

A node whose input had failed was skipped, which hid the products after the first. The importer now classifies every name by
operator types alone, and lists all 65 products of EfficientNet-B0 from either exporter.

## A crash

Swapping a pool with a convolution left the moved-from convolution in the graph, and a later pass read its first input
(seed 234 of `test_float_graph_matches_onnx_runtime`). The swap now copies.

## Tests

`tests/test_onnx_exports.py`, `test_window_on_which_runtimes_disagree_is_refused` and
`test_products_after_an_unsupported_node_are_listed` fail on 0.1.0. `tests/test_random_graphs.py` has graphs with selections.
