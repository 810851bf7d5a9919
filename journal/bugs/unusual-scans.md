# A scan unlike the calibration images gets a wrong score

The [out-of-range bit](../out-of-range-result.md) later ended the clamping case, for models of 0.1.0 too. The rounding case is a limit.

**Found by.** A review of the journal and the documents' limits (by a model).

**How it shows.** A filter that matches one pseudorandom pattern should give 0.252 for it. At the tolerance 1e-4 the activation
is clamped, and the score is 0.026. At 0.01 nothing is clamped, but the weights are below one integer step, and the score is
0.010. Models of 0.1.0 have narrower ranges: with drawn wires, a small one is off by 0.037.

**Cause.** Ranges and precision come from the calibration images and their perturbed copies.

## How often it happens

Both ResNet-18s, compiled on 128 paediatric scans. Each cell has the scans that miss the tolerance, the clamped scans, and the largest error.
The 866 further radiographs are mostly of adults, from the GitHub repository `ieee8023/covid-chestxray-dataset`, and include 84 lateral ones.

| Model | 310 test scans | 866 further ones | 300 with drawn devices | 40 patterns of black and white |
|---|---|---|---|---|
| Chest | 0, 0, 0.004 | 0, 0, 0.004 | 0, 0, 0.003 | 1, 0, 0.016 |
| Fine-tuned | 0, 0, 0.004 | 0, 0, 0.005 | 0, 0, 0.004 | 1, 0, 0.025 |
| Chest, by 0.1.0 | 0, 2, 0.004 | 0, 36, 0.005 | 0, 86, 0.002 | 10, 34, 0.034 |
| Fine-tuned, by 0.1.0 | 0, 0, 0.003 | 1, 5, 0.044 | 4, 102, 0.061 | 5, 28, 0.037 |

## Attempts

| Option | Outcome |
|---|---|
| Ranges that no input exceeds | Built, by setting each range to its proved bound. It fixes the test's clamping case, but not its rounding case (0.019 for 0.252). The demo model is refused, with errors of 0.36, and ResNet-18 overflows 32 bits at any precision |
| No score for a clamped scan | Evaluated with the reference's count, in the table above. For today's models it finds neither of the 2 misses. For those of 0.1.0 it finds all 5 among the radiographs, but withholds 226 right results too. It needs a further output of every gate. A server could also set that flag to a bit of its choice, and watch for the scan's repetition, which [rule 2](../../docs/internals/security.md) forbids |
| The client refuses an unusual scan before it sends it | Not built. It would leak nothing, but the error depends on the secret weights: the test's pattern misses, and its transpose, with the same statistics, does not. The radiographs that miss are those with wires and tubes, which must get a score |

## A model of 0.1.0 cannot be repaired

Its `Requantize` has no `is_clip`. A graph with a ReLU, and the same graph with a Clip at the calibrated range, can therefore give the same
program and weights, but have different right scores for a clamped scan. No server or client can compute both. Even for a known ReLU,
twice the range needs up to three times the accumulator's, and 24 of the fine-tuned model's 31 rings have 31 or 32 bits.

What remains is to refuse new scans for all of these models, by dropping the window's condition in `check_ambiguous_windows()`. That stops each
hospital at its upgrade until its vendor acts, also for models that miss on no radiograph above. Models of 0.1.0 must stay usable, so we did not.

**Tests.** `test_unusual_scan_is_accurate_or_gets_no_score`, whose rounding case was an expected failure, and
`test_drawn_wires_stay_within_the_tolerance_or_get_no_score`.

Later, [a least number of steps per weight](../rare-findings.md#weights) ended that rounding case, and the test passes. Correlated rounding errors of activations remain.
