# Further files whose attributes contradict their pixels were scored

**Found by.** An independent tester of the clients (a model): the first row with a script, and the others as leads.

We stored 50 real radiographs in each wrong way, and counted those that got wrong pixels.

| Symptom | Cause | Fix | Before | After |
|---|---|---|---|---|
| 16-bit values with Bits Stored 10 were read as noise | The [roughness](bits-stored.md) of masked values saturates, so the high bits passed for an overlay | Refused if 0.02% of the vertical neighbours carry into the high bits, which an overlay does not cause | 50 | 0 |
| A wrong High Bit beside one marker gave a picture 16 times too dark | One high bit confirmed the attribute | 90% of the nonzero samples decide | 50 | 0 |
| 16-bit values with the wrong Pixel Representation wrapped around | Not checked | Refused if 0.2% of the neighbours jump across the range, and are close with the other sign | 49 | 0 |
| Swapped Rows and Columns gave stripes | Not checked | An uncompressed frame is refused if it is twice as smooth with the other row length | 43 of 43 | 2 |

**Failed attempts and cost.** Counting carries between signed values refused 3 of 50 valid files with an overlay, for their white labels on
black. The bits must now carry too. None of 450 valid files is then refused. In a tenth kind, with a black label exactly under an overlay in the
next bit, the roughness test already refused 48 of 50, and now 49 are refused. The checks read about 65,536 pixels or 64 rows.

Later fixes cover [nearly equal sides](swapped-dimensions.md) and [the black label](label-under-overlay-bit.md).

**Tests.** `test_16_bit_values_whose_stored_bits_are_noise_are_refused`, `test_a_marker_does_not_confirm_a_wrong_high_bit`,
`test_wrong_pixel_representation_is_refused` and `test_swapped_rows_and_columns_are_refused`.
