# `--expected-scores` checked no mask beside scores

**Found by.** An independent tester of the compiler (a model).

**How it showed.** A mask with a wrong activation could be published, because its model's scores were right.

**Cause.** The file had columns for masks only in a model without scores.

**Fix.** Every mask needs a column with its mean.

**What remains.** A mean shows a wrong activation or channel order, but rarely a wrong filter, and no PNG row shows a wrong `--windowing`. Whole masks and input tensors would need a new file format, and demanding DICOM rows
would exclude every vendor who trained on PNG files. We built neither. A graph's own heat maps have no column, since they have no declared activation by default, and their tolerance is relative.

**Cost.** A vendor with masks beside scores must add those columns.

**Test.** `test_expected_scores_check_a_mask_beside_scores`. The expected failure `test_png_rows_do_not_confirm_a_windowing` shows what remains.
