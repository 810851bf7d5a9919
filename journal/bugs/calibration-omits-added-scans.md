# Calibration omitted the scans that a vendor had added

**Found by.** An independent tester of the connectors (a model).

**How it showed.** Two out-of-range scans were added to a directory of 1,200, as the guide says, and stayed out of range.

**Cause.** The compiler took 512 evenly spaced files.

**Fix.** It evaluates the other files in float32, and adds the 128 whose activations exceed the sample's the most.

**Cost.** One evaluation of every file, and a damaged file outside the sample is now an error too.

**Test.** `test_large_directory_keeps_its_extreme_images`.
