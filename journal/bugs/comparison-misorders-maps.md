# `model compare` exchanged a mask and a heat map

**Found by.** An independent tester of the compiler (a model).

**How it showed.** For a mask's logits before a heat map, it refused the model's own graph, or reported every scan as off by 0.53.

**Cause.** It passed the activations in the manifest's order, in which masks are last, to code that reads them in the graph's.

**Fix.** It finds each map's activation by the output's name.

**Test.** `test_comparison_matches_a_mask_before_a_heat_map`.
