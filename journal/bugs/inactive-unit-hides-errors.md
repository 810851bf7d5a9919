# A ReLU unit that calibration never activates hid its errors

**Found by.** An independent tester of the compiler (a model), with two scripts.

**Symptom.** A hidden unit stood for a finding that no calibration scan had. Beside active units, 6 of 800 ordinary scans missed the tolerance by up to 0.035, at a predicted rate of 9e-6.
Alone, and with a tolerance that 32-bit rings cannot reach, the model became a constant: 0.018 instead of 0.9999, at a predicted rate of 0.

**Cause.** The backward pass gives an inactive element the slope 0.001 unless its whole tensor is inactive. And where the rings cannot reach the prediction, the tuner scales it by the measured errors,
which are 0 behind an inactive ReLU. It then allocated bits for the factor 0.

**Fix.** The *head activations* are the last rectifiers before the logits, and those of dense layers before them.

- A channel is rare if under an eighth of the validation scans activate it. In each Hessian scan, each rare inactive channel that adds a quarter to the active channels' variance gets the slope 1, up to 8 at once.
  The first version took only the largest, so another tester (a model) hid the finding's unit behind a dead one with the bias -1000: 3 of 800 scans missed by up to 0.020, and now none does.
- A spline's table is then also measured within its range, and the next dense layer's range and magnitudes include the activated unit. Without these, a HardSwish unit missed by 0.04, and a second layer put 5 of 15 scans near the boundary out of range.
- The measured errors never lower the prediction for those scans. In any graph, a measured factor below 0.5 keeps the most precise allocation.

The scripts now have no miss.

**Failed attempt.** Without the condition of rarity, an ordinary channel was activated in 29 scans of `test_preprocessing_in_the_graph`. That changed the weights' rounding, and a held-out copy missed the tolerance.

**Rejected on paper.** The slope 1 for every inactive channel: a finding activates few units, and a fine-tuned network may have hundreds of unused ones.

**Limit.** A unit has no upper limit, so a strong finding can exceed its range and get no score. A dormant channel of an earlier convolution still has the slope 0.001, as for any [unusual scan](unusual-scans.md).

**Cost.** See [the networks](../compiler-fix-costs.md).

**Tests.** `test_hidden_unit_that_calibration_never_activates_is_accurate`, `test_dead_unit_hides_no_unit_of_a_finding` and `test_relu_that_calibration_never_activates_hides_no_unreachable_tolerance`.
