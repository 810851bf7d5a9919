# Heat maps on shares

## Problem

A result was a list of scores. A radiologist needs a call per finding and a location. The maps had to be exact in both modes,
correlate with float32's at 0.999 or more, and add at most 5% to latency and bytes.

## Options

| Option | Outcome |
|---|---|
| Grad-CAM on shares | Not built. For a model that ends in global pooling and a linear layer it equals the class activation map up to a factor, and elsewhere it needs a secret backward pass |
| Occlusion by the client | Not built. One scan per cell: 49 times the cost |
| Return the last features, and apply the classifier in the client | Not built. It publishes the classifier, and 25,088 activations per scan |
| Return only the maps, and average them in the client | Not built. It saves one product of 512 by 3, but the scores would depend on the maps' presence in the spool |
| Append a convolution to the finished integer program | Not built. The scores would stay bit-identical, but nothing would control the maps' precision, and a graph's own maps would need a second mechanism |
| **Add the maps to the float graph as further outputs** | Chosen. Calibration, allocation, the overflow proof, output masks, canaries and `load --verify` cover them unchanged. `protocol/` and the servers needed no edit |

The map's product runs beside the classifier's, so it adds no flight. Its cost is the opening of the last feature tensor.
A model's integer logits differ with and without `--heat-maps`, within the tolerance.

## Precision

The scores' absolute tolerance does not suit a map, whose use is its shape. A correlation of 0.999 needs an RMS error of at most
0.045 of the map's standard deviation. A quarter of the compiler's backward passes therefore follow a random sign pattern over
one map, scaled by that scan's deviation, and the allocator keeps a cell within 0.15 deviations at 4.4 standard errors.

Scaling that direction to the slope of a score at its boundary keeps the maps from dominating the Hessians of weight rounding.
A model without maps draws the same random numbers as before, so its program is unchanged.

[The last section](#resnet-18s-maps) has ResNet-18's figures. Latency is within the noise. The medians of three scans on
alternating fresh clusters, in seconds without and with maps:

| Run | Host contention | With dealers | Without |
|---|---|---|---|
| 1 | None | 1.441, 1.469 | 1.524, 1.538 |
| 2 | Some | 1.509, 1.430 | 1.565, 1.575 |
| 3 | Heavy | 1.439, 1.441 | 1.798, 1.612 |

The fine-tuned ResNet-18 is far more sensitive to rounding. Its lowest correlation was 0.99986 on the compiler's 32 held-out images
and 0.99961 on their perturbed copies; it was not run on the test scans. With maps it took 1.2 to 1.5% *fewer* bytes, so the
allocator's sampling moves the bytes by about as much as the maps do.

## Where a cell lies

The first version spread the cells evenly over the input, as the usual Grad-CAM tools do. A strided convolution with symmetric
padding centres its first output on pixel 0, though, so ResNet-18's cell i is centred on pixel 32 i and not 32 i + 15.5. That
is 7% of the image, and about 12% for the demo model's 4x4 cells. The compiler now follows the windows from the map to the input, and the
manifest stores the region. `test_tint_follows_the_receptive_fields` has an offset of 0.023 of the image and allows 0.012.

Only each node's first input is followed. Branches that are shifted against each other have no single centre.

## Thresholds and names

- A threshold may be `none`. Otherwise "normal" would be a positive finding, with a tint on a healthy lung.
- A graph's own map needs `--heat-maps` too. An exported feature tensor would otherwise reach hospitals by accident.
- Clients refuse unknown manifest fields, and the new ones keep that rule: a gateway that ignored the intended use or the
  thresholds would report less than the vendor declared. `infer` of e0e9441 refused such a version with a clear error, and scored
  a model without the fields on the same cluster.

## ResNet-18's maps

ResNet-18 at 224x224 with three labels, by `scripts/bench scan/heat_maps.py --round-count 0` and `twinfer model inspect`:

| | |
|---|---|
| Correlation with ONNX Runtime's maps on 310 test scans | Lowest 0.99993, median 0.99999 |
| Change of the bytes between the servers, as the plan declares them | -0.1% without dealers. With them -1.3%, and +1.0% from the dealers. The compiler's sampling moves them by as much |
| Added flights | None |
