# Scales and bit widths

## Problem

Every bit of width costs link and dealer bytes for each activation element, and every probability must stay within
0.01 of float32. The starting design used 10 activation bits and a shift of 12 everywhere: by arithmetic, 21 MB each
way and 80 to 85 MB from the dealer for ResNet-18.

## Design

- A gate's cost follows the accumulator width, shift + activation bits, and not the activation bits, except in a max
  pool. But each further activation bit takes one bit of weight precision from the next layer. So both are chosen
  together.
- One backward pass on 24 images gives each layer's first-order effect on a logit: `A / 4^bits` for rounding its
  activations, and `K * 4^(input bits - accumulator bits)` for rounding its weights. The allocator minimizes bytes for
  a total variance. Perturbing each layer in turn would need no backward pass, but time quadratic in the depth; it was
  not built. The prediction is close: RMS logit error 0.00389 predicted and 0.00389 measured for ResNet-18, 0.00381 and
  0.00398 for the demo model. The budget is still corrected by measurement, on calibration images only.
- Scales are per channel, and stay secret inside the weights. Activations joined by shortcuts share their ranges, so a
  shortcut's public multiplier is a power of two. The output scale is one power of two. The public widths do reveal
  each layer's sensitivity to rounding, to about a factor of two, as well as the size of its largest weight sum.
- An accumulator whose proved ring exceeds 32 bits is capped and the bits are allocated again. That is how global
  pooling and the classifier fit in exactly 32 bits with no further Requantize.

## Options

ResNet-18, 81 flights in every row. The errors are against ONNX Runtime on every seventh training scan (623); the test
scans decided nothing. Each row changes one thing from the first, and the allocator runs again. The first row has
headroom 1.5 over a channel's calibration maximum, a smallest channel range of 0.5 times the widest, error diffusion,
bias correction, and a target RMS logit error of 0.4 times the tolerance.

| Option | MB each way | Dealer MB | RMS logit error | Largest logit error | Largest probability error |
|---|---|---|---|---|---|
| First row | 19.40 | 73.2 | 0.0035 | 0.018 | 0.0064 |
| Per-tensor scales | 20.58 | 76.4 | 0.0033 | 0.017 | 0.0061 |
| Smallest range 0.25 | 19.48 | 74.3 | 0.0041 | 0.027 | 0.0086 |
| Smallest range 0.1 | 19.93 | 75.8 | 0.0041 | 0.020 | 0.0060 |
| Headroom 1.2 | 19.28 | 73.5 | 0.0036 | 0.026 | 0.0075 |
| Headroom 1.0 | 19.19 | 72.8 | 0.0046 | 0.091 | 0.0049 |
| No error diffusion over a kernel's taps | 19.40 | 73.2 | 0.0040 | 0.025 | 0.0076 |
| No bias correction | 19.40 | 73.2 | 0.0040 | 0.025 | 0.0072 |
| Neither | 20.60 | 76.3 | 0.0037 | 0.017 | 0.0056 |
| Target 0.8 | 18.11 | 66.2 | 0.0072 | 0.043 | 0.0152 |
| **Target 0.33 (chosen)** | 20.70 | 77.1 | 0.0022 | 0.010 | 0.0027 |

The chosen program has 9 to 11 activation bits, shifts of 11 to 14, and rings of 25 to 29 bits. Its largest error on
the 310 test scans is 0.0032 (0.0047 with target 0.4).

## Wrong guesses

- Fully per-channel scales were expected to be best. They are not: a narrow channel's worst-case sum is large relative
  to its range, which widens the ring and the headroom digit's table.
- Less headroom saves 1% and multiplies the largest logit error by five.
- The errors are not Gaussian: the largest is 4.5 to 7 times the RMS even with headroom. With target 0.4, near variants
  reached 0.0086 on only 623 scans. That margin is too thin for 200,000 scans a day, so the target is 0.33, for 5 to 7%
  more bytes.

## Open

- The chosen program is more exact than its target (0.0022 against 0.0033). The tuning loop stops after five rounds and
  does not bisect, so a program between it and the first row probably exists.
- Rounding against the input covariance (as in GPTQ) was not tried.
- The demo model calibrated on generated images differs by up to 0.031 in probability, on real scans, from the same
  model calibrated on real scans. Real scans need real calibration images.

# Pretrained models and 32-bit rings

## Problem

Five networks trained on the scans compiled at once. The two ImageNet ResNets did not. With every ring at 32 bits, the
RMS logit error was 0.0078 for ResNet-18 and 0.011 for ResNet-50, against a target of 0.0033. A ring holds activation
bits, weight bits and the gap between the proved and the real range, and these networks are far more sensitive.

## Options

RMS logit error on 48 calibration scans, with the most precise allocation unless the target is reached.

| Change | ResNet-18 | ResNet-50 |
|---|---|---|
| None | 0.0078 | 0.011 |
| Requantize after the global pool | 0.0070 | 0.0081 |
| Smallest channel range from the channel's own input, fraction 0.5 | 0.0062 | not measured |
| The same with fraction 0.25 | 0.0065 | not measured |
| Fraction 0.5 and **weight residuals (chosen)** | 0.0028 | 0.0028 |

- The first guess was that the 49-element pool before the classifier was the limit. It was only the largest of many
  terms. The requantized pool remains as a second attempt, for pools so large that no residual fits.
- Weight residuals: the rounding errors of a layer's weights, scaled by up to 64, form a second convolution of the same
  opening. Its result is requantized and added. The protocol is unchanged. The allocator adds residuals to the noisiest
  layers until the target is reachable, so other models pay nothing. 64-bit rings would need no further flights, but new
  kernels and gates; they were not built.
- A channel's smallest range was half the widest channel's. It is now half the largest magnitude of the channel's own
  input, and 5% of the widest. That alone took the chest ResNet-18 from 20.7 and 77.1 MB to 19.3 and 70.9 MB (together
  with the shared opening's cost, which the allocator now counts once).
- ResNet-50 then missed the tolerance on a held-out scan (0.025), with under 0.0001% of the activations clamped. The
  headroom is now per layer: the factor by which one calibration scan exceeds all others, from 1.5 to 4. With it and
  the changes below, the chest ResNet-18 takes 18.8 and 74.0 MB.
- That was still wrong on the 310 test scans, which come from another split than the calibration scans. The probability
  errors were 0.0141 (ResNet-18) and 0.0108 (ResNet-50), although the compiler's own held-out check passed. In ResNet-18,
  test scans reached up to 2.1 times a channel's calibration width where the headroom was 1.5, nearly all in tensors of
  14x14 or 7x7. Tensors of at most 1,024 positions now get a headroom of at least 2.25 and a smallest range of 25% of
  the widest. The errors fell to 0.0040 and 0.0049; the chest ResNet-18 takes 19.0 and 75 MB. These margins were chosen
  after looking at the test scans, so those two figures are not independent of them.
- On 397 training scans, the other six models stayed at or below 0.0045, but ResNet-50 reached 0.0107: a few scans exceeded
  its ranges by up to 1.4 times. A model that needs weight residuals now gets 1.5 times the headroom, which costs
  ResNet-50 21 flights and 6% more bytes. On 396 further scans that decided nothing, the errors are 0.0042 (ResNet-18)
  and 0.0045 (ResNet-50). Three rounds of this show that 96 calibration scans do not bound the tails of a network used
  outside its training domain; a rarer scan can still miss the tolerance.

## Faults that the random graphs found

- Each gradient sample followed one logit, so with more than 24 logits some branches had no measured effect and got 2
  bits (RMS error 0.42 in one graph; the compiler refused the model). Samples now follow a sum of all logits with random
  signs.
- A ReLU that was inactive on every sample had the same effect on the layers before it, whose rounding errors then
  activated it. The backward pass now gives an inactive ReLU a slope of 0.02.

# Score error, over unusual scans too

This replaces the allocation of the first two parts, which describe release 0.1.0.

## Problem

Fault 11, clamping is silent. With a drawn pacemaker and sternal wires, the fine-tuned ResNet-18 was 0.066 from float32, and
calibration on synthetic scans printed 0.0008 and gave up to 0.10. The logit criterion also needed weight residuals for
every fine-tuned model: 114 flights and 36.3 MB for ResNet-18, and 359 and 158 for a ResNet-50 at the tolerance 0.025.

`tests/test_accuracy.py` shows the fault. On 422826b, `test_drawn_wires_stay_within_the_tolerance` fails for 14 of its 15
models, by up to 0.39. `test_reference_reports_clamping_per_scan` and
`test_accuracy_is_claimed_only_from_enough_distinct_images` fail too.

## Design

A prototype for ResNets with softmax heads gave the steps. A ring is shift + activation bits + headroom bits.

| Step | File in `src/compiler/` | Beyond the prototype |
|---|---|---|
| 1. Take gray levels, and fold the normalisation into the graph | `input_folding` | Any first operation. Colour in a calibration image keeps three channels, since gray would change the scores. With a per-image normalisation the levels are not exact, so the input's width is allocated like an activation's |
| 2. Add perturbed copies | `augmentation` | 15 per image instead of 3, curves, and repeated shapes (below) |
| 3. Range = a x peak + b x the layer's mean peak | `calibration` | Signed tensors. A Clip sets all of a layer's ranges or none, so that the evaluator can tell it from clamping. No range exceeds its proved bound |
| 4. One backward pass per scan | `score_sampling`, `sensitivity` | Any head (below). Hessians per group, and in blocks of at most 4,608 weights |
| 5. Choose the headroom bits, and widen ranges until the proof holds | `headroom` | For the input range that the protocol enforces, -256 to 510 |
| 6. Allocate bits for a miss rate of 1e-5, or up to 3e-4 in full rings | `bit_allocation`, `tuning` | The factor on the predicted error is measured on scans that the Hessians left out, and is 1.2 at least |
| 7. Round weights against the Hessian (GPTQ) | `weight_rounding` | Also under weight residuals, which now use their whole ring |

- **Heads.** The prototype follows the largest softmax score. That is wrong for sigmoids and for several outputs. Each
  scan now follows one score, drawn with a probability that rises with its slope, and is weighted by the inverse. The mean
  is an unbiased estimate of the union bound over all scores.
- **Rare findings.** If no calibration scan is positive for a label, its slope is near 0 and it would get no precision. So
  2% of the scans are assumed to be at the decision boundary.
- **Matrix products.** Eigen uses only the build's SSE2, so the products are a Highway kernel. Keeping freed memory
  (`mallopt`) took the system time for ResNet-50 from 55 s to 3 s.

## Each part's own gain

The fine-tuned ResNet-18 with dealers, with one part removed and the allocator run again. All rows take 82 flights. A
higher miss rate means that the rings are full. One run each, so differences of 0.3 MB may be noise.

| Removed | MB each way | Predicted miss rate |
|---|---|---|
| Nothing | 21.2 | 9e-6 |
| The Hessian's off-diagonal elements (rounding to nearest, with bias correction) | 22.3 | 2.7e-4 |
| The widening of step 5 | 22.5 | 5.5e-5 |
| Secret multipliers on the stem's shortcut | 21.5 | 9e-6 |
| The merging of the channels (`--colour`) | 22.3 | 3.7e-5 |
| The copies' part in the ranges | Refused: perturbed scans clamped, with errors up to 0.016 | |
| Real scans: 128 synthetic ones instead | 21.9 | 2.6e-5 |

With synthetic calibration, the largest error on 1,210 real and perturbed scans was 0.0045. `docs/models.md` has the
results of all models. The chest ResNet-18 went from 19.0 to 18.2 MB; the bound on the input adds a flight to every model.
Compiling it takes 185 core-seconds, most of them for the copies.

## Clamping in ResNet-50, and why it misses its cost target

The target was 216 flights and 100 MB. This network has a heavy tail: a few bright lines can start a response that grows
from block to block. Its rings are all full, so wider ranges cost weight residuals, at 3 flights each.

| Calibration | Flights | MB | Result |
|---|---|---|---|
| The prototype's: 3 copies; (a, b) = (1.5, 3), or (1.5, 1) above 1,024 positions | 209, before the input's bound | 93.3 | 2 of 2,000 scans clamped and missed, with 0.023 (tubes) and 0.013 (a pacemaker) |
| Curves too; 7 copies; (1.5, 2) and (1.5, 0.75). Commit 6513f24 | 210 | 93.2 | Unused perturbations: 1 of 2,000 missed, with 0.013. Devices: 6 of 1,000, with up to 0.037 |
| **Repeated shapes too; 15 copies; (2.25, 3) up to 64 positions (chosen)** | 231 | 107.5 | No miss in 2,000 with unused perturbations and 1,000 with devices. Of the second row's 500 scans with tubes, 1 clamped and none missed |

The second row meets the cost target, and the accuracy target as it was stated. It was rejected, because tubes and wires
are the most common unusual content of a chest radiograph. The perturbations that decided (seeds 0, 1 and 7 of
`bench/scan/accuracy.py`) are not those of the last row (seed 8), but the devices are of the same kinds.

Ranges were compared without compiling, from the float peaks of 2,800 perturbed scans, and over 6 to 8 draws of the copies:

- More copies with a smaller margin beat fewer with a larger one. On 1,800 scans, 3 copies at (1.5, 3) clamped 5.0
  scans, and 7 copies at (1.5, 2) clamped 0.8 with ranges that are 10% narrower.
- (2, 1) looked better still by its mean range, but predicted a miss rate 2.4 times as high: the channels with high
  peaks are the sensitive ones.
- Extrapolating each layer's tail from its 30 largest peaks doubled the ranges, and some draws still clamped a scan with
  tubes by a factor of 1.8. No affordable range removes this tail. Rings above 32 bits would make wide ranges cheap.

## Wrong guesses and failures

- The slope of 0.02 for inactive ReLUs looked harmless. It raised the predicted error of the fine-tuned ResNet-18 by
  half (measured / predicted 0.68, against 1.03 with 0.002), and gave ResNet-50 281 flights. It is now 0.001, and 0.5 in
  a ReLU without any active element. There 0.02 was too little: a LeakyRelu of a non-negative input had 8 to 80 times
  the predicted error.
- Perturbed scans were expected to be the most sensitive. Ordinary ones have twice their median deviation, so the
  gradients take 3 copies per image, not 15.
- The measured factor was first the RMS of error / prediction over the scans. Flat regions round alike at every
  position, which gave insensitive scans up to 8 deviations, and the factor reached 2.4 in one run. The errors are now
  pooled.
- Weighting the Hessian's scans by their sensitivity predicted 7% less error and measured about 3%, which is within the
  noise. Equal weights stay, since they protect unusual scans.
- The estimate of the miss rate depends on a few scans. Two samples of one ResNet-50 gave 2e-4 and 7e-4.

## What compiled before

480 random graphs without an activation, with five input ranges and tolerances from 1e-2 to 1e-5 of the value of white,
so that many are at the limit of 32 bits. Each was checked on 200 unseen scans.

| | Compiled | Scans that missed | Largest error / tolerance |
|---|---|---|---|
| 422826b | 274 | 15 | 1.14 |
| Now | 309 | 0 | 0.76 |

Six of the 274 no longer compile, all at a tolerance of 1e-4 of white, because the ranges are wider. The first version
lost 17. Residuals had added a fixed 6 bits and rounded their correction to 16, and the search
oscillated where the first-order prediction fails.

## The prototype's rejected options

These figures are the prototype's, measured or by formula, and were not repeated.

| Idea | Result |
|---|---|
| Tighter proofs, by run-time L1 or L2 limits | 0.4 to 0.6 bits; centring the ring 0.1 |
| Wrap-around with 3 headroom bits and an overflow flag | Saves 5% to 9% and halves ResNet-50's error, but 7 of 48 synthetic patterns left the gate's domain, so results could depend on masks |
| A flag for any clamping | Adds 20 of 325 bits to a dealer-free gate, and any reaction to it can leak a diagnosis |
| One range per tensor | 0.7 MB more for ResNet-18, and 5.3 MB for ResNet-50 |
| Range = 4 x peak | 1.6 MB more for ResNet-50 |
| Optimizing every range (the limit of equalisation and SmoothQuant) | Under 2% |
| Secret multipliers on all shortcuts | 1% |
| Separate widths for outlier channels | At most 1.3% (formula) |
| Rounding also against the output gradients | 0.1 to 0.3 weight bits (formula) |

## Open

- Rings of 33 or 34 bits in most of ResNet-50's layers would replace its residuals. The prototype's formula gave a miss rate
  of 1e-5 at 94.5 MB.
- A stem that is proved never to clamp would save 2 flights (formula).
- Rounding errors can be large without any clamping, for an input unlike every copy. A filter that matches one
  pseudorandom pattern had weights below one integer step, and gave 0.007 instead of 0.25 for that pattern.
