# Threshold gates

## Problem

A DenseNet normalises each old channel again for each of up to 24 later layers. Each normalisation was a per-channel convolution and a `Requantize`:
a second truncation of a value that is already short. Those gates have 8.0M of DenseNet-121's elements, and their convolutions half of its weight mask's bytes.

`relu(w x + b)` is `w * max(x - t, 0)` with `t = -b / w`, or `w * min(x - t, 0)` if `w` is negative. That needs one comparison in the width of `x`.

## Options

| Option | Result |
|---|---|
| `max(x - t, 0)` from existing operations, and a second convolution of `x` for the negative factors | No new gate, but twice the 1x1 products. Omitting it where no factor is negative would publish that. Not built |
| The thresholds and flip bits as `Constant` tensors | They have no input, so a scan would hold all 8M elements twice from its start. Not built |
| **A `Threshold` operation with its own biases** | Chosen. Its gate is the rectify gate with a flip bit in the selector, so it has the same messages |

- The lowest bits of the flip bit's additive shares are XOR shares, so one secret serves the selector and the extension's offset.
- With dealers, the same gate runs on dealt OTs.
- In the float graph the node subtracts its result for 0. A nearly zero `w` gives a threshold of 1e30, and the node's values still stay within its input's.
- The integer threshold is limited to the input's proved bounds, which changes no result. Limiting it to the calibrated range would change
  the function as soon as the compiler widened that range.

## Rounding a threshold

Rounding `t` shifts all active elements of a channel alike, so the errors add up over the positions instead of averaging out. The first version ignored that, and
hoped that the compiler's measured error factor would cover it. It did, with three more bits everywhere.

Now the next bias cancels `rounding error * active fraction`. The fraction is the least-squares fit of the gradient's sum over the active elements to its sum
over all. What remains counts toward the variance of the input's rounding, so the allocator gives exactly those tensors more bits.

## Figures

A briefly trained DenseNet-121 from `tools/export_test_models.py`, with short fractions, by `twinfer model inspect` on the default link. One compilation each.

| | MB each way | OTs | Flights | MB per weight mask | With dealers: MB; dealer MB | Predicted miss rate |
|---|---|---|---|---|---|---|
| `Requantize` | 332.3 | 775M | 384 | 1,101 | 118; 522 | 8e-6 |
| `Threshold`, uncorrected | 332.3 | 723M | 405 | 529 | 163; 466 | 4e-5 |
| **`Threshold`, corrected**, and with long gates | **287.6** | **611M** | 391 | **482** | 141; 386 | 1e-5 |

Long gates account for 6 MB of the second row's bytes. On 310 test scans, 1,000 perturbed copies and 500 with devices, the RMS score errors are 0.0013, 0.0012
and 0.0010. No scan missed the tolerance or lost its score.

## What remains

- With dealers, the online bytes grow by a fifth, and the dealer's fall by a quarter. A form on the dealer's tables would save about 30 MB online (counted).
- One gate covers all parts of a concatenation, in the width of the widest. A gate per width would save about 1.3 MB (counted).
- The result is not clamped, so the next convolution's ring has about two more bits of headroom.
