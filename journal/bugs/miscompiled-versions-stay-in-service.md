# A miscompiled version stayed in service

**Found by.** A review of the known limits (by a model).

**How it showed.** After an upgrade, a stored version still gave the masks of its [second Sigmoid](second-activation-of-mask.md), or the [inverted heat map](inverted-heat-map.md) of 0.2.0.

**Cause.** A manifest did not name its compiler, and no client read the program for such traces.

**Fix.** Clients [withhold the maps of such a version](../output-kinds.md#stored-versions), with a notice, and keep its scores. A model with only such masks takes no scan.
A class activation map without a floor is withheld if its score falls with the logit. `model compare` fails if a map's kind or region is not the graph's.

**What remains.** A lost Clip, and 0.2.0's exchanged labels and cropped convolution, give programs that a right graph gives too. A crop is a convolution with secret weights, so no client derives a mask's region from the program. Only the vendor has the graph, and must run `model compare` or compile again.

**Cost.** Release 0.2.1 oriented those class activation maps correctly, but differs from 0.2.0 only in secret weights, so its maps are withheld too.

**Test.** `test_client_withholds_a_stored_miscompiled_mask`, `test_stored_model_with_only_a_miscompiled_mask_takes_no_scan`, `test_stored_mask_whose_logits_follow_a_spline_is_kept`,
`test_comparison_finds_a_stored_mask_in_the_wrong_position` and `ResultPolicyTest.WithholdsAMapThatMayBeInverted`. The expected failure `test_stored_mask_in_the_wrong_position_is_withheld` shows what remains.

## Crops, and two proofs

A Slice's offset is a secret weight, but its window is public: one or two taps per channel, with a smaller result. So a stored mask is now withheld too if it claims the whole input, although every path to it has such a window before
any upsampling. A decoder's own crops do not count. That expected failure is now the case `cropped` of `test_stored_model_with_only_a_miscompiled_mask_takes_no_scan`.

- **A lost Clip has no fix.** Release 0.3.0 compiles `Min(Softplus(x), 600)` and `Softplus(x)` to files that are equal byte for byte, of which one is right. `test_stored_model_with_a_lost_clip_is_withheld` has the wrong one.
- **Nor has a withheld right mask.** `Sigmoid(x)` is `(1 + Tanh(x / 2)) / 2`, and those factors become secret weights. So `Sigmoid(conv(Tanh(x)))` with small weights has the structure and the bounds of a second Sigmoid, which gives
  the area 1 for 0. Serving one would serve both. `test_stored_mask_with_small_logits_behind_a_tanh_is_kept` shows the cost.
