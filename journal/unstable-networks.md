# Networks that amplify perturbations

## Problem

A fine-tuned EfficientNet-B0 did not compile, with the largest tables, 38-bit rings and weight residuals in every layer. The predicted miss rate was 1.0,
and the largest score error on 96 validation scans 0.08. The design study had reached 0.008, with milder perturbations.

The allocation's dump showed why. On a few of the compiler's perturbed copies, the float32 network explodes: the logits' range was 16,384, and the late
activations' 300,000, against 32 and 630 without those copies. One validation scan had a logit of 447, whose predicted rounding error was 19.
No ring gives such a scan's score, and its peaks took up to 9 bits from every other scan. A ReLU network is homogeneous, and does not do this.

## Options

| Option | Verdict |
|---|---|
| Milder perturbations | A noisy scan at a hospital would be as unstable, and nobody would have measured it |
| Ignore saturated scores in the miss rate | Such a score can be wrong without a flag: the error of 0.08 was measured |
| **Leave the copies with outlying activations out of the ranges** | They are out of range, and so get an explicit refusal |

A copy is an outlier if an activation exceeds a multiple of the originals' largest in the same tensor. The margins still let some outliers in. Those
count in the gradients and in every check, but earn no guard bits. Scans that are out of range count as having no error only in this mode.

| Multiple | Gradient scans in range, of 384 | Held-out copies out of range, of 96 | Largest held-out error | Predicted miss rate |
|---|---|---|---|---|
| None | 384 | | refused | 1.0 |
| **4** | 336 | 13 | 0.0052 | 2.6e-4 |
| 1.5 | 321 | 18 | 0.0083 | 3.0e-4 |

The compiler tries them in this order, so a stable network keeps its wide ranges. The failed first attempt costs about 340 core-s on a loaded Intel family 6.
None of the 128 calibration and 310 test scans is out of range, and the largest error on the latter is 0.0063.

## The scans that get no score

Of 600 copies with perturbations that calibration does not use, 12 are out of range. Each has posterization to 3 to 5 bits or dead pixels. In ONNX Runtime, a
squeeze-and-excitation layer then reaches 18 to 448 times its peak on the calibration scans, in 11 cases the same layer. Noise of at most half a gray level moves a
float32 logit by 0.14 to 539, and by more than 1 in seven of them. The guess was a range that is a little too narrow, since five of them clamp at most three
elements. But a wider one would give scores that the float model itself does not reproduce, so the ranges stay.

## What remains

An outlier that stays in range can be more sensitive than the drawn score shows. With the multiple 1.5 and less precise tables, one of 73 validation scans
missed with 0.016. That compilation was refused, but the miss rate of such scans rests on few samples.

## Details as of 0.4.0

For a network that amplifies noise, such as EfficientNet, the ranges leave
  out the most extreme copies. Of over 512 images, the compiler takes a sample and the 128 that exceed it most.
