# A Resize that keeps the size differed from ONNX Runtime

**Found by.** An independent tester of the specifications (a model).

**How it showed.** With the scale 1.05 on 16 rows and columns, scores differed by 0.118.

**Cause.** The specification interpolates, but ONNX Runtime copies a tensor whose shape stays, and with `antialias` each such axis.

**Fix.** The node is refused, like other forms on which runtimes disagree. Following either would be wrong for a vendor who has trained with the other.

**Test.** `test_resize_that_keeps_the_shape_is_refused`.
