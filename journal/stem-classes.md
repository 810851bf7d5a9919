# Width classes in the stem

## Problem

ResNet-18's stem sends 10.2 of its 37.3 online MB, and takes a third of its OTs. The [narrow pool](narrow-pool.md) compares all 64 channels in one
width. That width has to hold the proved values of the widest channel, at the step that the most sensitive one needs.

## Options

Figures are from `twinfer model inspect`, without dealers and before short fractions, for one compilation each.

| Chest ResNet-18 | MB each way | OTs | MB per weight mask | The stem's activation bits |
|---|---|---|---|---|
| One class | 49.61 | 120.0M | 161 | 13 |
| Each channel scaled so that its proved values fill the ring | 48.86 | 117.5M | 161 | 12 |
| Four classes | 48.58 | 114.8M | 171 | 11, 10, 11, 12 |
| **Both** | **48.62** | **114.0M** | 171 | 10, 10, 11, 12 |

| Fine-tuned ResNet-18 | MB each way | OTs | Flights | With dealers: MB; dealer MB |
|---|---|---|---|---|
| One class | 61.53 | 147.0M | 87 | 21.18; 92.2 |
| **Both** | **57.18** | **131.4M** | 84 | 19.89; 80.8 |

The two changes overlap in the chest model. The scaling stays, since it also serves a stem that cannot be split, such as DenseNet's.

- **The classes are the quartiles** of `mean squared gradient * proved width^2`. The design study searched for the best sizes, and gained 1.1 MB and 5.6M
  OTs. Equal sizes gain as much, need no search, and publish nothing but four widths.
- The split precedes the calibration, so the allocator treats each class as a layer. The sorting takes its own backward pass on 96 scans, without Hessians.
- The next convolution absorbs the order of the channels. The shortcut's scale conversion becomes a dense 1x1 convolution, which keeps that order secret
  for 0.7% more multiplications. Permuting the whole residual stream would avoid them, but touch every layer of the first stage.

On 310 test scans, 2,000 perturbed copies and 1,000 with devices, the chest model's RMS score errors are 0.00075, 0.00097 and 0.00089, and the
largest is 0.0048 (`bench/scan/accuracy.py --seed 8`). No scan missed the tolerance or lost its score.

## What lost

| Idea | Result |
|---|---|
| Classes after the stem | The design study measured 0.1 to 0.5 bits between a later layer's channels: at most 1% of the bytes |
| Pruning channels | 0 to 3.6% of the elements are insensitive on calibration scans, and such channels can respond to text (the design study) |
| Comparing coarse values in the pool | Counted: 2 bits less save 11 Mbit, and the second truncation costs 13 |
| Taking the maxima of 2x2 blocks first | Counted: 7 comparisons per output instead of 6 |

# Narrower ranges

With the [out-of-range bit](out-of-range-result.md), a scan beyond a range loses its score instead of getting a wrong one, so the margins could shrink.
A range is `peak_factor * the channel's peak + mean_factor * the layer's mean peak`. Chest ResNet-18 with one class:

| Factors for large, medium and small tensors | MB each way | OTs | Lost scores among 3,310 scans |
|---|---|---|---|
| **(1.5, 0.75), (1.5, 2), (2.25, 3)** | 49.61 | 120.0M | 0 |
| (1.1, 0.3), (1.2, 0.8), (2.25, 3) | 49.32 | 120.3M | 0 |
| (1, 0.1), (1.1, 0.4), (1.5, 1.5) | 48.77 | 117.1M | 0 |

The wrong guess was 4% for half the ranges. The stem's width follows from its proof and not from its range, and most later rings keep their size. The margins
stay: without any, the gain is 1.7%, and [radiographs of another population](bugs/unusual-scans.md) exceeded narrow ranges in 4% of the cases.

A gate that wraps instead of clamping, and checks its headroom by a keyed sum, was counted and not built. It saves about 20 of 222 bits per element, since an exact
bit at the limit still costs 24. It also needs a calibrated range for negative inputs, which would take back about a quarter of that.
