# A Clip that calibration never opens hid its input's rounding errors

**Found by.** An independent tester of the clients (a model), with `clipped_rare_mask_misses_tolerance.py`.

**Symptom.** A mask that ends in `Clip(0, 1)` and is empty on every calibration scan missed the tolerance on 6 of 240 scans, by up to 0.095, at a predicted rate of 9e-6.

**Cause.** The first-order prediction was right, and said that 32-bit rings cannot reach the tolerance. But the tuner scales the prediction by the errors that it measures at the outputs, and behind the closed Clip those are exactly 0.
So it took the prediction for far too high, and kept the narrow rings. Any saturated [decision node](../rare-findings.md) on shares has that effect.

**Fix.** Up to 32 validation scans are repeated at the decision boundaries. Their real errors are read from the program's tensors before the first decision nodes, and projected on the gradients there. The larger of the two
measured factors applies. For the tester's graph that is 1.4 instead of 0, so it gets wide rings, and its largest error is 0.0001.

An independent tester of scores (a model) then found the same miss, by 0.17, behind `relu6(x + 3) / 6`, since only a Clip to 1 was a decision node. Now any Clip is one if only scalings and pools separate it from an output.
A ReLU6 before a layer of weights is none, so MobileNetV2 keeps its program.

**Wrong guess.** That correlated errors exceeded the prediction about 25 times, as they did the errors of the tester's control with a Sigmoid. The measured factors refuted it.

**Cost.** Such a network may need wider rings, as its twin with a Sigmoid does. A network without a decision node gets the same program.

**Test.** `test_clip_that_calibration_never_opens_hides_no_error`, whose steep case had an error of 1.
