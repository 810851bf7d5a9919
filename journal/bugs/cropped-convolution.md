# A padded convolution read cropped pixels

**Found by.** An independent tester of the compiler and the decoders (a model).

**How it showed.** After a Slice from row 0 and a Pad of 0 or a 1x1 AveragePool, scores were off by up to 0.267, while the
compiler reported 0.0044.

**Cause.** Folding moved the 1x1 pool before the crop, so the pool cropped. `absorb_padding()` took every 1x1 pool for
padding and removed it. The accuracy check used the rewritten graph, which shared the mistake.

**Fix.** A pool is padding only if it keeps all of its input. The held-out images are compared with the graph as imported, so
any wrong rewrite fails the compilation.

**Rejected options and cost.** Forbidding the move would also be right, but would change the programs of graphs that compiled
correctly. The compiler now keeps a second copy of the weights. A mistake of the importer itself still shows only with
`--expected-scores`.

**Test.** `test_crops_pads_and_output_order_match_onnx_runtime`, `test_compiled_labels_and_heat_maps_match_onnx_runtime` and
`TuningTest.RefusesARewriteThatChangesTheFunction`.
