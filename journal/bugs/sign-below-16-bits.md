# A wrong Pixel Representation was scored below 16 bits

**Found by.** An independent tester of the clients (a model).

**Symptom.** Signed values of 10 to 14 bits that were declared unsigned, and unsigned 8-bit values that were declared signed, wrapped around and got a score.

**Cause.** [The check](contradicted-pixel-attributes.md) ran only for Bits Stored 16.

**Fix.** It runs for every depth and High Bit, except on a palette's indices. Below 16 bits it needs further evidence: signs that are extended into the unused bits, or
2% of the pixels in each outer quarter of the range, away from its ends. Of 104 radiographs, 103 are now refused with 8 bits and 103 with 12. None was before.

**Failed attempt.** Without that evidence, the check refused valid 8-bit radiographs whose white text on black had been through JPEG: up to 104 of 104 dark ones, and 1 of 104
ordinary ones. The ringing puts values just below white beside values just above black. Now none of 1,040 such files is refused.

**Cost.** Two passes over about 65,536 pixels for each DICOM file below 16 bits.

**Open.** Values that wrap around only slightly, without an extended sign, resemble that ringing and still get a score.
A test of their positions, which ringing has only along sharp edges, was not tried.

**Test.** `test_wrong_pixel_representation_below_16_bits_is_refused`, `test_ringing_of_a_white_label_on_black_is_no_wrong_sign` and
`test_slightly_negative_values_declared_unsigned_are_refused`, whose second case is an expected failure.
