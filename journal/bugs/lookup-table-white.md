# Dark palettes and some VOI LUTs had the wrong white

**Found by.** An independent tester who followed other testers' leads (a model).

**How it showed.** A palette below half of white was read twice as bright: a score of 1.000 for 0.001. A VOI LUT that ends at
4,100 was read half as bright.

**Cause.** Both took the top of the bits that their entries use for white.

**Fix.** A palette has its declared depth, unless all entries fit 8 bits. One that may hold unscaled 12-bit entries is
refused. A VOI LUT that ends within a sixteenth above a power of two, and does not declare that further bit, has its largest
entry as white.

**Test.** `test_dark_palette_stays_dark_or_is_ambiguous` and `test_voi_lut_that_ends_just_above_its_bits`.
