# The high half of a 32-bit sample was dropped

**Found by.** An independent tester of the clients (a model).

**How it showed.** 18-bit values with Bits Stored 16 were scored, off by up to 0.80.

**Cause.** Uncompressed and RLE frames kept the low 16 bits before any check.

**Fix.** A high half that is neither 0 nor a sign refuses the file.

**Test.** `test_values_above_16_of_32_allocated_bits_are_refused`.
