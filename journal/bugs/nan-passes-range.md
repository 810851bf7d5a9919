# `nan` passed the range checks of flags

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** `audit --max-unmatched-fraction nan` and `plan --peak-rate nan` were accepted.

**Cause.** CLI11 refuses a value below the minimum or above the maximum, and NaN is neither.

**Fix.** The ranges of floating-point flags share a validator that also refuses NaN.

**Cost.** None.

**Test.** `test_nan_is_outside_every_range`.
