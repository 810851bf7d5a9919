# A scan unlike the calibration images gets a wrong score

This bug is open.

**Found by.** A review of the journal and the documents' limits (by a model).

**How it shows.** A filter that matches one pseudorandom pattern should give 0.252 for it. At the tolerance 1e-4 the activation
is clamped, and the score is 0.026. At 0.01 nothing is clamped, but the weights are below one integer step, and the score is
0.010. Models of 0.1.0 have narrower ranges: with drawn wires, a small one is off by 0.037.

**Cause.** Ranges and precision come from the calibration images and their perturbed copies.

| Option | Outcome |
|---|---|
| Ranges that no input exceeds | The proved bound multiplies from layer to layer, and the rings of the [fine-tuned models](quantization.md) are already full |
| A flag for any clamping, as a further output | Not built. It needs a new output of every gate in both modes, and a result that a client withholds without a reaction that a server can see. It would miss the second case above |
| Repair the models of 0.1.0 in the servers | Impossible: the scales are inside the shared weights, and a wider clamp would void the overflow proof of every later layer |

**Tests.** `test_unusual_scan_is_accurate_or_gets_no_score`, and `test_drawn_wires_stay_within_the_tolerance` in
`tests/test_release_models.py`, are expected failures.
