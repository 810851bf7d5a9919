# A Resize moved before the activation

**Found by.** An independent tester of the compiler and the decoders (a model).

**How it showed.** A Sigmoid map followed by a linear Resize was off by up to 0.525.

**Cause.** The importer defers the activation to the client, and interpolated the logits. That is right only for a selection.

**Fix.** Interpolation after a Softmax or Sigmoid is refused, with the two exports that compile. A Concat of Sigmoid maps,
which was refused by mistake, compiles.

**Rejected options and cost.** Resizing in the client would need a new manifest field, and would reveal the full map that the
graph withholds.

**Test.** `test_interpolated_probabilities_are_refused` and `test_joined_and_subsampled_probabilities_compile`.
