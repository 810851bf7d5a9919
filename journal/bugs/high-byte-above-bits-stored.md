# 8-bit values in the high byte were cut at Bits Stored

**Found by.** An independent tester of earlier fixes (a model), as a lead.

**Symptom.** A DICOM file with 8-bit values times 256 and Bits Stored 9 or 10, or 11 with noise, was scored from the lowest one to three
bits of its values.

**Cause.** Bits above Bits Stored count as an overlay unless they make the picture smoother or the stored bits carry into them.
Steps of 256 are too large for both tests.

**Fix.** A frame that has such bits is refused if the low byte of every sample is 0. No radiograph under an overlay has that.

**Cost.** Such files are refused. [Other factors](scaled-values-above-bits-stored.md) were fixed later.

**Test.** `test_values_in_the_high_byte_above_bits_stored_are_refused`.
