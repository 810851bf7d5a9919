# A heat map below its floor is empty

**Problem.** No precision serves a nearly empty ReLU map, and a steep Sigmoid map needs rings above 32 bits ([bug-empty-heat-maps.md](bugs/empty-heat-maps.md)).
An overlay stretches a map between its extremes, so it tinted rounding errors. The compiler already stops refining an output at a tenth of its calibration magnitude.
The manifest now has that value, the floor, so that a client can refuse what is below it.

| A map is empty if | Outcome |
|---|---|
| Its output's RMS value is below the floor, as the design study proposed | That is exactly where the relative tolerance ends. But one cell of 0.9 in a 56x56 mask has an RMS value of 0.016, so a floor of 0.03 would hide a small lesion |
| Its own peak is below the floor | The class activation map of a label with a logit near 0 would be empty, although the other labels make its output precise |
| **Both** | A map that is shown has the relative tolerance, or errors of at most 1.5% of the floor, which its peak reaches |

A Sigmoid map that the rings hold has the floor 0. Every other map gets a floor, so the compiler need not recognise a ReLU behind later layers.

In JSON an empty map keeps its label, with no rows: without the label, a program that reads the maps in order would take another label's. Its integers stay
in `heat_maps_fixed_point`, which verification compares.

**Earlier versions** have no floor, and a client sees no program. It keeps a map only on evidence that the map is never nearly empty: a Softmax, or the name
that the compiler gives a class activation map. That also withholds the precise Sigmoid maps of 0.2.1, which the manifest does not tell from the imprecise ones.

**Tests.** `ResultPolicyTest`, `test_barely_active_map_is_precise_or_has_no_cells` and `test_nearly_empty_sigmoid_map_is_precise_or_has_no_cells`.
