# Long names and wide Concat nodes were refused, and JSON labels garbled

**Found by.** An independent tester of the compiler and the decoders (a model).

**How it showed.** A node name of 600 bytes and a Concat of over 256 inputs failed after calibration. `twinfer.labels` as a
JSON list gave labels such as `["a"`.

**Cause.** The compiler passed names and inputs on to the program, which has limits. Labels were split at commas.

**Fix.** Names of nodes and outputs are cut to 256 bytes, and a wide Concat is nested. A list literal is refused, with the
expected form.

**Test.** `test_long_names_compile`, `test_concatenation_of_300_tensors_compiles` and
`test_labels_as_a_list_literal_are_refused`.
