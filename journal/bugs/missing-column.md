# A frame with a missing column was scored sheared

**Found by.** An independent tester who followed other testers' leads (a model).

**How it showed.** An 8-bit frame of 511x511 that declared 510 columns was off by up to 0.73.

**Cause.** The widths were compared only if the length was a multiple of the row count, which the pad byte prevented. RLE had
the same gap for images that are wider than high, since only a whole further row counted.

**Fix.** The widths are always compared, and RLE refuses a further column too.

**Test.** `test_missing_column_is_refused`.
