# Precision and ranges for a finding that calibration lacks

## Problem

The compiler measures ranges and gradients on about 100 scans, and most findings are rarer than that. A saturated Sigmoid has no gradient, so the layers before it got few bits, and a gate that
never opened left its product no range. [The bug](bugs/finding-that-calibration-lacks.md) has the misses.

## Options

| Option | Outcome |
|---|---|
| Give each such Sigmoid its largest slope in the backward pass | Rejected on paper. Behind a max pool, all saturated cells tie, so each gets the gradient, and the table's errors are still measured where it is constant |
| Further outputs for the inner logits | Rejected. A second consumer changes the program |
| Give every gated product its other factor's range | Rejected. It leaves the next layer's range as narrow, and opening every squeeze-and-excitation gate gives activations that no scan has |
| **Evaluate the scans as if they had the finding** | Chosen |

A *decision node* is a saturating function that no layer's activation separates from a score or a mask, or a map that gates a product. Half of the Hessians' scans shift each of its channels
until the largest result is between 0.2 and 0.8. For the ranges, each original is also evaluated with the final decisions at both limits, and with the other gates open in the channels that calibration
never opens. A mask whose activation the client applies always counts with the slope 0.25. A network without such a node gets the same samples as before.

The random graphs then showed two more causes. A Softmax on shares had no range for its denominator when another class became likely, so its logit differences are also evaluated negated. And weights were too coarse:

## Weights

Weights are rounded against a Hessian, which omits the directions in which no calibration scan varies. So a layer now keeps a least number of integer steps for its typical weight, as far as its ring allows:
4 in general, 256 where it gives logits, and 1,024 / sqrt(n) for n weights, whose errors change its gain.

The largest error of an ensemble of two matched filters at their decision boundary, for four seeds:

| Compiler | Errors |
|---|---|
| 0.3.0 | 0.045, 0.047, 0.045, 0.046 |
| With decision nodes | 0.010, 0.005, 0.004, 0.004 |
| And 4 or 256 steps | 0.005, 0.010, 0.002, 0.006 |
| And 1,024 / sqrt(n) | 0.003, 0.002, 0.006, 0.006 |

The steps also end the miss of the [matched filter whose weights were below one step](bugs/unusual-scans.md). We first blamed them for a miss of 0.013 that no step count removed. That test's first layer copied 8-bit pixels,
so a pattern of two gray levels had two rounding errors, which its filter added up. It went away with a 3x3 first layer. `test_ensemble_with_correlated_rounding_errors_is_accurate` keeps that graph as an expected failure, and `test_scan_with_correlated_rounding_errors_is_accurate` isolates its cause:
a bound for it would need the square root of each layer's fan-in in further precision, which is about 6 bits for ResNet-18, whose rings are nearly full.

## Outliers

For a network that [amplifies perturbations](unstable-networks.md), the final check now also has up to 256 perturbed copies that are outliers but stay in range. We had no real network whose compilation reaches that case,
so its gain is not measured.

## Cost

Each network was compiled once by each compiler, with default flags and 128 scans. MobileNetV3 and EfficientNet have timm's ImageNet weights, and a head that was fitted to 384 scans, so they are not the fine-tuned
networks of the [earlier runs](measured-models.md). The flights and MB each way are `model inspect`'s without dealers, and the error is the largest on 310 test scans. The other networks of the manual were not compiled again.

| Network | 0.3.0: flights | MB | Error | Now: flights | MB | Error |
|---|---|---|---|---|---|---|
| ResNet-18, chest | 91 | 43.61 | 0.0034 | 91 | 43.62 | 0.0052 |
| MobileNetV3-L | 314 | 215.27 | 0.0044 | 314 | 215.27 | 0.0044 |
| EfficientNet-B0 | 508 | 548.30 | 0.0045 | 508 | 548.30 | 0.0045 |
