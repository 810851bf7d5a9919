# The drift test passed only by a rounding error

**Found by.** The project's tests, after the compiler had begun to keep more precision.

**Symptom.** `test_only_the_device_with_another_gamma_is_flagged_also_after_a_crash` found the changed brightness, but no changed score.

**Cause.** With a gamma of 2.2, the most affected score's distribution moves by 0.400, also when the model is compiled with a tolerance of 0.0003. The limit for 80 scans is
0.419. The former compiler's rounding moved two more scans across a bin's edge, to 0.425. So the test demanded a flag that the exact scores do not justify.

**Fix.** The changed device has a gamma of 3, which moves two scores by 0.46 and 0.59. The seeds, the unchanged device and the product are the same.
An independent reviewer (a model) agreed, but noted that a higher limit would now pass. So the test also asserts the limit, and each flag against it.

**Rejected.** Other seeds of the model: of three, only one crossed the limit, again by 0.006.
