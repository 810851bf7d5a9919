# A HardSigmoid mask beside scores was refused

**Found by.** An independent tester of scores and maps (a model), with `hard_sigmoid_mask_beside_scores_is_refused.py`. No release had this bug.

**Symptom.** The refusal advised a Clip from 0 to 1, also if the graph had it.

**Cause.** Beside scores, probabilities must follow a saturating function, and a HardSigmoid is imported as a clip.

**Fix.** `Clip(alpha * x + 0.5, 0, 1)` counts as a saturating function.

**Rejected.** Counting every Clip from 0 to 1 would make a clipped heat map a mask.

**Cost.** A score or heat map behind a HardSigmoid is now a probability of the servers, so its description needs format 3.

**Test.** `test_hard_sigmoid_beside_scores_is_a_mask`.
