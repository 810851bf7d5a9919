# Libraries' exports of supported networks were refused

**Found by.** Public bug reports, two independent testers (models), and small exports from Hugging Face, torchvision, timm and Keras.

**How it showed.** Optimum's dynamic channel count, register tokens, Swin's mask and Keras's `UpSampling2D` were refused. So were Hugging Face's ViT, DeiT, BEiT, Swin, EfficientNet and resized DINOv2,
Keras's attention and layer normalization, the operator `Attention`, PyTorch's `Softplus` and `RMSNorm`, and `Upsample` of opset 7. A mask's final LogSoftmax got a wrong message.

**Cause.** The importer knew one spelling of each.

**Fix.** It tries 3 and 1 for dynamic channels, joins any number of constant tokens, and folds `Range`, `ScatterND`, `Size`, reductions and linear or cubic resizes of constants. A repetition after the rows or columns is an upsampling.
A `Where` whose pieces meet is one function. `1 / sqrt(variance + epsilon)` is matched on the float graph, where the views have already checked any Reshape or Transpose between its nodes.

**Still refused, with the node's name.** `Einsum`, the `Erfc` of Keras's GELU, which is no ONNX operator, Keras's spelled-out group normalization, a `Loop` in torchvision's Swin from the default exporter, and two Keras applications whose export has its constants as further inputs.

**Test.** `tests/test_library_exports.py`.
