# An ensemble's mean of LogSoftmax outputs gave logarithms as scores

**Found by.** An independent tester of the clients (a model), as a lead.

**Symptom.** The scores were about -1.2, as the graph's output is, although a single LogSoftmax gives probabilities. `--output-activation softmax` was refused.

**Cause.** An output that follows any activation on shares took no further one.

**Fix.** A LogSoftmax on shares gives logits. So the compiler asks for `--output-activation`, and `softmax` gives the members' normalized geometric mean.

**Unchanged.** A mean of `Log(Sigmoid(x))` keeps the graph's own values, since neither activation would give its probabilities.

**Cost.** None.

**Test.** `test_mean_of_log_softmaxes_is_logits`.
