# A mask got a second Sigmoid, or became a heat map

**Found by.** An independent tester of the compiler (a model), and a public bug report's graph.

**How it showed.** For a Sigmoid before a linear Resize or an ensemble's mean, the compiler asked for `--output-activation sigmoid`, and the area was then 1.0 instead of 0.2.
A U-Net whose score is its mask's maximum got a heat map 15.5 pixels from the lesion. A large Sigmoid image below the input's resolution was no mask, and an ensemble's scores had no statistics.

**Cause.** Only a score could record that the servers had applied its activation, and the manifest could not say that such values are probabilities.

**Fix.** The [kind follows from the graph](../output-kinds.md), which also has the rejected options. An ambiguous image is refused with its remedy.

**Cost.** One `--output-activation` no longer serves both the scores and a large image of logits, which may as well be a heat map. Formats: model file 3, and description 3 for such outputs.

**Test.** `test_probabilities_get_no_second_activation`, `test_image_of_an_ambiguous_kind_is_refused_with_its_remedy`, `test_large_image_is_a_mask_only_with_its_own_activation`,
`test_mean_of_probabilities_is_a_probability` and `test_masks_and_scores_match_onnx_runtime`.
