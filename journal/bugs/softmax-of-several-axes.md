# Logits with several axes got one Softmax

**Found by.** An independent tester of the clients (a model).

**Symptom.** Logits of the shape `[1, 2, 3]`, such as three grades for each lung, got one Softmax over all six values with `--output-activation softmax`.

**Cause.** An output without positions was a list of classes, whatever its ONNX dimensions.

**Fix.** The compiler refuses that flag for such an output, since the graph does not say which axis has the classes. `sigmoid` and `none` need no axis.

**Test.** `test_softmax_of_logits_with_several_axes_is_refused`.
