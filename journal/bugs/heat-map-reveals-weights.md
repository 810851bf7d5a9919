# A heat map could reveal a layer's weights

**Found by.** A reviewer of the manual's limits (a model).

**Symptom.** A graph could output its first convolution, or the features before its classifier, as a heat map. A hospital then has that layer's input and output, and solves a linear system for its weights.

**Cause.** Only the manual advised against it.

**Fix.** `check_weight_exposure()` counts the layers of weights in the public program, where consecutive linear nodes are one. Outside a local cluster, `publish` refuses a new model if one layer separates a heat map from the
scan, or separates another output from a heat map with more channels than there are scores. The compiler prints that refusal. It needs no record, so it also applies to files of earlier releases.

An independent tester of scores (a model) passed the first version with a Resize of the features, and recovered the weights to 0.01. So a convolution of each channel by itself is no layer, and a sum of one tensor's selections reveals it.
That let a first layer with one filter pass, as another tester (a model) showed, so a window over the scan itself counts.

An independent tester of the compiler (a model) passed that with one channel of the first layer, with a Resize and a Clip before it, and with a DenseNet's last BatchNormalization, of which the rewrites give the map its own copy.
So a selection of channels is no layer, and the first layer is sought with and without a window over the scan. An output also follows the features if it is one layer further than they are from their non-linear sources,
and that layer has their channel count.

Another tester (a model) reordered the features, or split them over several maps. So the revealed tensor is sought through selections, and its maps' channels add up, if they are at least half of its own.
That tester's classifier with as many hidden units as a separate map has channels was refused, so a copy must also have an activation with the map's positions.

**Open.** A separate head whose hidden layer has the map's shape is refused, although it reveals nothing: `test_heat_map_beside_a_hidden_layer_of_its_shape_is_accepted`. Another width avoids that.

**Rejected.** A refusal in the compiler: trials have two or three layers, and no hospital gets their maps. A flag that overrides it: it would become the first answer to the refusal.

**Limit.** Versions that are already published stay. Deeper maps, like scores, still help to train a copy.

**Test.** `test_heat_map_that_reveals_weights_is_refused`. It replaces an expected failure that awaited the refusal from the compiler.

**A regression.** A further tester (a model) showed that following selections passed two graphs that had been refused: a classifier with one dominant weight counted as a selection,
and a map of a small Slice counted as too few channels. The maps must now pass both with and without following selections. The forms `dominant_weight` and `sliced_features` of the test failed before.
