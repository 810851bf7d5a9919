# Declared 15-bit data was read half as bright

**Found by.** An independent tester of the clients (a model).

**Symptom.** In a 16-bit file with `sBIT` 15 or `MaxSampleValue` 32767, the unscaled value 32767 became gray level 127.

**Cause.** A file counted as scaled up if each sample was within 1 of a scaled value. With one added bit, every value is.

**Fix.** With one added bit, an odd value in the lower half is no scaled one: shifting, multiplying and repeating the top bit all
give even values there.

**Cost.** None.

**Test.** `test_16_bit_png_honours_sbit`, with 15 bits.
