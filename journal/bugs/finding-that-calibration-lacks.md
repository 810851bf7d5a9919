# A finding that calibration lacked missed the tolerance, or got no score

**Found by.** An independent tester of the compiler (a model). The new random graphs found the Softmax's range and the weights' steps.

**How it showed.** Calibrated on healthy patients, a mask missed the tolerance on 75 of 1,000 ordinary scans, by up to 0.80, and `max(sigmoid(cells))` on 23 of 1,500.
With gated pooling, 18 of 21 positive scans were out of range.

**Cause.** Precision and ranges were measured only where each Sigmoid was saturated. Only a score with the client's activation had a sample at its decision boundary.

**Fix.** The compiler also [evaluates each scan as if it had the finding](../rare-findings.md). That entry has the options and the cost.

**Test.** `test_finding_that_calibration_lacks_gets_its_score` and `test_masks_and_scores_match_onnx_runtime`.
