# A mask that ends in Min and Relu got a Sigmoid

**Found by.** Two independent testers of scores (models), as leads.

**Symptom.** `Min(Relu(x), 1)` and `Min(Relu(x + 3), 6) / 6` were refused with the advice to declare a Sigmoid. With it, the masks' areas were 1.0 instead of 0.0 and 0.09. Beside scores, Keras's `hard_sigmoid` was refused as ambiguous.

**Cause.** Neither one-sided clip has a finite range, so the output looked like logits. The hard sigmoid was known only with the limit 1.

**Fix.** The importer merges two opposite limits into one Clip, and `relu6(x + 3)` counts as a hard sigmoid.

**Cost.** None. The program has one gate fewer.

**Tests.** `test_spelled_clip_gets_no_second_activation` and `test_consecutive_limits_match_onnx_runtime`.
