# What the compiler's fixes of 0.4.0 cost

Each network was compiled once by release 0.3.0 (`3829d192`) and once by `fda266d1`, with default flags and 128 scans. The flights and the MB each way are `model inspect`'s without dealers, and include generation.
The error is the new program's largest against ONNX Runtime on the 310 test scans, of which none was out of range. The U-Net's is that of its worst cell.

The networks are not those of [the earlier runs](measured-models.md). `tools/export_test_models.py` fine-tuned the ResNet-50 for 150 steps, ViT-S for 16 and the others for 40, apart from the ResNet-18s and an existing DenseNet-121.

| Network | 0.3.0: flights | MB | Now: flights | MB | Error |
|---|---|---|---|---|---|
| ResNet-18, chest | 91 | 43.61 | 91 | 43.62 | 0.0051 |
| ResNet-18, fine-tuned | 96 | 53.50 | 96 | 53.50 | 0.0036 |
| ResNet-50 | 235 | 265.04 | 235 | 265.04 | 0.0062 |
| DenseNet-121 | 381 | 224.67 | 381 | 234.36 | 0.0015 |
| MobileNetV3-L | 463 | 323.53 | 463 | 323.53 | 0.0020 |
| U-Net on ResNet-18 | 111 | 122.65 | 111 | 122.65 | 0.0034 |
| ViT-S/16 | 750 | 1,176.34 | 750 | 1,176.34 | 0.0011 |
| EfficientNet-B0 | 591 | 739.74 | 529 | 695.76 | 0.0069 |

The later [measurement at decision nodes](bugs/saturated-decision-hides-errors.md) is not in these runs. It changes only networks that have such a node.

## The largest networks

These were compiled by `22ce2135` in the same way, with a Sigmoid for each label. ViT-B was fine-tuned for 23 steps, and the others for 40. The 512-pixel scans are enlarged copies. No test scan was out of range.

| Network | 0.3.0: flights | MB | Now: flights | MB | Error |
|---|---|---|---|---|---|
| ResNet-18 at 512x512 | 97 | 229.64 | 97 | 229.64 | 0.0052 |
| ConvNeXt-T | Not measured | | 479 | 742.67 | 0.0035 |
| ViT-B/16 | Not measured | | 799 | 2,286.54 | 0.0018 |

The last two compilations by 0.3.0 lacked processor time. [Earlier runs](measured-models.md#single-scans) with other weights had 907 and 2,510 MB.

## Inactive units

With the first version of [that fix](bugs/inactive-unit-hides-errors.md), which activated one channel per scan, both ResNet-18s kept the flights and MB of the first table. The fine-tuned one activates a channel in 5 of its Hessian scans, and the other in none.
A newly fine-tuned MobileNetV3-L had 324 flights, 256.24 MB and the error 0.0063, and an EfficientNet-B0 538 flights, 701.30 MB and 0.0068. The other networks were not compiled again.

## The refused EfficientNet

`fda266d1` refused it, so its row is from after the fix below.

This is the first real network that reaches the [check of outliers](rare-findings.md#outliers). Its first allocation has the predicted miss rate 3.0e-4, as the one that 0.3.0 accepts. But one of the 141 outliers that stay in range
has an error of 0.0143, above the tolerance. The tuner then raises its error factor from 1.2 to 2.2, which 38-bit rings do not reach with either limit for outliers, and advises the tolerance 0.016.
So the check does catch the miss that it was built for. An EfficientNet with another head [compiles unchanged](rare-findings.md#cost).

The narrower limit was tried with the raised factor, although it may put the outlier out of range. The factor now starts again there. The network then compiles at a predicted rate of 2.6e-4, with a largest error of 0.0090
on 352 perturbed copies, of which 37 are out of range. No small graph reaches this case, so only this run shows it.
