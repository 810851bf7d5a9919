# A quantised map missed its tolerance

**Found by.** An independent tester of the clients (a model).

**How it showed.** After a coarse QuantizeLinear, 200 of 300 maps had a cell beyond 0.15 standard deviations.

**Cause.** The program omits that rounding, and the compiler measured the effect only on the scores.

**Fix.** The graph is refused if the rounding takes over half of a map's tolerance, in over 0.03% of the cells.

**Test.** `test_coarsely_quantized_map_is_refused`.
