# A saturating score became a constant

**Found by.** An independent tester of the compiler and the decoders (a model).

**How it showed.** With `min(p / 0.0004, 1)` for one class, 40 of 40 scans were positive, and none in ONNX Runtime.

**Cause.** A function counted as constant if it was so between the probabilities 0.0009 and 0.9991, and its logit was then
set to 0. The search for jumps had the same range.

**Fix.** Both checks cover the probabilities from 8e-10, and the first also 0 and 1. The graph is refused, like any other
clip that withholds what the logit reveals.

**Test.** `test_revealing_output_is_refused` with `saturate_rare_class` and `jump_at_rare_operating_point`.
