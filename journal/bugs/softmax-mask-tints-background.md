# The overlay tinted a Softmax mask's background

**Found by.** An independent tester of the connectors (a model).

**How it showed.** With a second map, the whole scan was tinted. If class 0 was the lesion, no flag could say so.

**Cause.** Class 0 was `background` only in a graph's only map, and `--labels` named masks only in a model without scores.

**Fix.** Class 0 of the first Softmax mask is `background`, and `--labels` may name the masks after the scores.

**Test.** `test_softmax_mask_beside_a_heat_map_has_a_background_or_its_labels`.
