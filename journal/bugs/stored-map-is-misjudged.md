# A correct stored heat map was withheld, and a wrong mask was served

**Found by.** An independent tester of scores and maps (a model), with `correct_stored_heat_map_is_withheld.py` and `stored_second_sigmoid_is_served.py`.

**Symptom.** A correct heat map of 0.3.0 with the input's size, such as a Sigmoid gate, was withheld. A sum of Softmax classes or a HardSigmoid with a second Sigmoid was served, with the area 1 for 0.

**Cause.** The [check of stored versions](../output-kinds.md#stored-versions) took the input's size for a mask, although the compiler also needs an upsampling or large outputs. A sum of classes has a ring bound above 2, and a HardSigmoid has no spline.

**Fix.** A heat map is withheld only if the program upsamples or its outputs are large. Behind an exponential spline, the bound grows with the class count. A ReLU that only per-channel operations
separate from the client's activation, with values within ±2, counts as a first activation. `model compare` names the reason if the graph refuses a model's options.

**Rejected.** `Requantize::is_clip` as the trace of a HardSigmoid: the tester's program does not set it.

**What remains.** The weights are secret, so some correct programs look miscompiled and must be compiled again: a mask whose logits provably stay within ±2 behind a Tanh, or within twice the class count behind a Softmax,
and a Tanh heat map of the input's size in a program that upsamples or pads. One such output withholds all maps of its version.

**Test.** `test_stored_heat_map_without_upsampling_is_kept`, `test_stored_model_with_only_a_miscompiled_mask_takes_no_scan` and `test_comparison_names_an_activation_that_the_graph_refuses`.
