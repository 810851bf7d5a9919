# Sparse maps and many outputs missed their tolerance

**Found by.** An independent tester of the compiler and the decoders (a model).

**How it showed.** A Sigmoid map was off by up to 0.79 standard deviations, a ReLU map by 0.33, and one of 30 maps by 4.68.
Graphs with 14 maps or 60 heads were refused.

**Cause.** The backward passes followed a map's logits and ignored its activation, and spread over cells that a ReLU holds at
0. Each pass drew its output at random, so some outputs got none. Nothing checked maps on the held-out images.

**Fix.** A pass follows the activated map, at the slope of its most sensitive cell. The outputs take turns, and above eight
maps one pass follows several. The held-out check covers the maps, with the same retries as for scores.

**Rejected options and cost.** Sparse maps take more bits. A ReLU map with one barely active cell has a standard deviation
near 0, which no precision serves, so a map's magnitude counts as at least a tenth of that in calibration. More backward
passes would have covered many outputs too, at several times the compile time. A graph with one output and no maps compiles
to the same program as before.

**Test.** `test_sparse_map_is_precise`, `test_each_of_many_maps_is_precise` and `test_each_of_many_heads_is_precise`.

**Open.** Such a nearly empty map can still miss 0.15 of its own standard deviation. An independent reviewer (a model) did not
accept the minimum magnitude as a fix, so `test_barely_active_map_is_precise` keeps that bound, as an expected failure.
[A later attempt](empty-heat-maps.md) fixed a part of it.
