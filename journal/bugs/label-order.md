# A logits output exchanged the labels of two heads

**Found by.** An independent tester of the compiler and the decoders (a model).

**How it showed.** For the outputs (disease logits, device scores, disease scores), `pneumonia` was 0.967 instead of 0.029.

**Cause.** Logits and their scores were merged into one output at the position of the first of the two.

**Fix.** The merged output has the position and the name of the scores. The compiler prints the labels of each output.

**Rejected options and cost.** Demanding labels for the logits too would refuse every command line that worked. A vendor who
had adapted `--labels` to the old order must change it, which the changelog says.

**Test.** `test_labels_follow_the_scores_and_not_their_logits`, and the random graphs with outputs in any order.
