# 15-bit data and large labels defeated the check of the white level

**Found by.** A review of the journal and the documents' limits (by a model).

**How it showed.** Unscaled 15-bit data in a 16-bit PNG was read half as bright. A label on a quarter of a 12-bit image made
it pass as a dark 16-bit one.

**Cause.** The check refused only images below a quarter of white, and disregarded only the brightest value and 10% of the
rest.

**Fix.** No value counts for over 0.5% of the samples, so a label has little weight at any size. An image whose histogram
ends below 32,768 is refused, unless its low bits show that it was scaled up.

**Rejected options and cost.** A true 16-bit image below half of white can equal a 15-bit one byte for byte, so it now needs
`sBIT`. `test_16_bit_png_without_sbit_has_the_standard_white` had such an image, at a third of white, and now has one at two
thirds.

**Test.** `test_ambiguous_16_bit_png_is_refused`, `test_large_label_does_not_decide_the_bit_depth` and
`test_dark_16_bit_png_that_was_scaled_up_has_the_standard_white`.
