# Scores per zone were refused as an image

**Found by.** An independent tester of the clients (a model).

**How it showed.** A `[1, 4]` output from a pool and a Flatten got "is a 2x2 image".

**Cause.** An output counted as a map by its node's shape, whatever its ONNX shape.

**Fix.** A flattened output of at most 1,024 values becomes scores, in ONNX's order. Beside other scores and with
`--heat-maps` it stays a map, as before.

**Test.** `test_flattened_zones_are_scores`.
