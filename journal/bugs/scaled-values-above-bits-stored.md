# Scaled 8-bit values were cut at Bits Stored

**Found by.** Our reproduction of a lead of [the earlier fix](high-byte-above-bits-stored.md).

**Symptom.** 8-bit values times 257 with Bits Stored 9 or 10, or times 128 with Bits Stored 9, were scored from their low bits.

**Cause.** Their steps are too large to count as carries, and the earlier fix knew only the factor 256.

**Fix.** A frame with bits above Bits Stored is refused if over 32 of its distinct values, and most of them, are a sixteenth of the stored range apart. A valid picture
and an overlay bit cannot have so many. It is accepted if the stored bits keep the values' order, as with Bits Stored 8 and the factor 257.

**Cost.** One histogram for a frame that has such bits.

**Test.** `test_scaled_8_bit_values_above_bits_stored_are_refused` and `test_8_bit_values_may_be_repeated_in_the_high_byte`.
