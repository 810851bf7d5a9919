# The overlay tinted a Softmax mask's background

**Found by.** An independent tester of the connectors (a model).

**How it showed.** With a second map, the whole scan was tinted. If class 0 was the lesion, no flag could say so.

**Cause.** Class 0 was `background` only in a graph's only map, and `--labels` named masks only in a model without scores.

**Fix.** Class 0 of the first Softmax mask is `background`, and `--labels` may name the masks after the scores.

**Test.** `test_softmax_mask_beside_a_heat_map_has_a_background_or_its_labels`.

## Another class as the background

An independent tester of the clients (a model) saw that a Gather after the Softmax gave class 1 that name, so the overlay did not tint a finding. So did `1 - p` on shares. The name followed the channel, and not the class.
Such a mask now has no `background` unless `--labels` names one, as was already so for a selection on shares. Following class 0 instead would hide a finding if the vendor reorders the classes to put the background first.
The first version took any negation for a complement, so another tester (a model) lost the name behind `Min(p, 1)`, which negates twice. Each node now carries the sign.

**Test.** `test_only_class_zero_is_the_background`.
