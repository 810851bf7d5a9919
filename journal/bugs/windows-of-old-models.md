# Models of 0.1.0 were served with misread windows

**Found by.** A review of the journal and the documents' limits (by a model).

**How it showed.** A model with an ambiguous `auto_pad=SAME_*`, which today's compiler [refuses](../onnx-exports.md), was still
published and scored.

**Cause.** Only the importer checked windows.

**Fix.** `publish` and every client refuse a model of 0.1.0 with a window of that shape, and say to compile it again. The
program does not record `auto_pad`, so the same rare shape from explicit pads is refused too.

**Rejected options and cost.** A refusal in the servers would fail the scans that gateways accepted before the upgrade. So
those scans, and the scans of clients that are not upgraded, get the scores that they got before. The two MaxPool forms and
the AveragePool that still compile are not ambiguous: the specification's formulas and ONNX Runtime agree, and
`test_window_that_equals_onnx_runtime_compiles` has them.

**Test.** `test_only_a_model_with_an_ambiguous_window_is_refused`.
