# Keras's exports of supported layers were refused

**Found by.** A developer (a model), who exported 291 small networks with random weights and compared the float graph with ONNX Runtime: Keras 3.16 through `Model.export` on TensorFlow and PyTorch and through
tf2onnx 1.18, and 36 Transformers 4.57 architectures or variants through Optimum and both of PyTorch's exporters. None was imported wrongly. Optimum's exports of the real ViT-B, DINOv2-S and ResNet-50 matched too.

| Refused | Cause | Fix |
|---|---|---|
| `MultiHeadAttention`, so every ViT | tf2onnx computes `K Q^T`, a Softmax over the second last axis, and a Transpose | Transposed logits exchange the roles of queries and keys. The weights may be transposed, and multiply `V^T` |
| `GroupNormalization`, also per instance | It is spelled as means over a split channel axis | `onnx_standardization.cc` matches the three formulas of the variance and both of the result |
| The approximate GELU | tf2onnx leaves Transposes between its nodes | A function's expression tracks its permutation |
| The exact GELU | tf2onnx writes `Erfc`, which ONNX lacks | It is a table function |
| `Resizing` with `nearest` | The mode `tf_half_pixel_for_nn` | Its coordinates |
| `UnitNormalization`, `ops.normalize` and `x * rsqrt(sum)` | A product with the inverse norm, with the limit on the sum, and Casts between the nodes | The pattern of the Div has these forms |
| `AveragePooling2D` with `same` padding, on PyTorch | The pool of the padded image is divided by that of padded ones | Pad and pools run on constants, and a divisor that equals the windows' inner fractions makes the pool that counts no padding |
| BiT and NFNet; normalized weights | BatchNormalization, LayerNormalization or ReduceL2 of a constant | They run at compile time, and no pattern matches a constant |

The last three rows came from a second set of 154 exports. ONNX Runtime cannot run 4 of them, 3 give a LogSoftmax's probabilities, and 5 stay refused: a Max of two computed tensors, and a Div by the norm plus a constant. The other 142 match, and so does BiT-50 from both exporters.

**Still refused, with the node's name.** Networks that the manual does not cover: ConvNeXt V2, Swin V2, MobileViT, LeViT and CvT.
Files that ONNX Runtime cannot run either, since `Model.export` has turned a `Normalization`'s constants into inputs,
or tf2onnx has left a TensorFlow node.

**Cost.** None for other networks. Keras's layer normalization now takes the path of the operator.

**Tests.** `add_keras_attention`, `add_transposed_attention`, `add_gelu_with_transposes` and the tests from `test_unrestored_transposition_of_weights_is_refused` on in `tests/test_library_exports.py`.
