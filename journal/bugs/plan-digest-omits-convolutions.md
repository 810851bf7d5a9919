# Builds with different convolutions passed the comparison

**Found by.** A review of the documents' stated limits (by a model).

**Symptom.** A node whose kernel was wrong only at a model's own shapes had the right digests, and made that model's results
wrong.

**Cause.** The known answer has small shapes, and a plan's digest covered only its gates.

**Fix.** The digest includes the first and the last output region of each convolution, on seeded values. Layers above 2^22
words or 2^31 products are left out, because a plan is created before the model's memory is checked.

**Cost.** Evaluation version 4, and one more pass over the weights per plan.

**Test.** The `rare_kernel` cases in `tests/test_mixed_builds.py`.
