# Expected scores passed a wrong windowing, and masks' means a wrong resize

**Found by.** A reviewer of the manual's limits (a model).

**Symptom.** A model with only PNG rows was published with any `--windowing`, which only DICOM files have. With only masks' means, a wrong filter or crop passed,
since a mean moves far less than the cells at a mask's edge.

**Cause.** Any large row counted as evidence for the whole contract, and a mean had the tolerance of a single cell.

**Fix.**

- Rows count only if one is a DICOM file with an unsaturated score. A vendor who has converted DICOM files and one who has only ever had PNG files submit the same rows, so the
  compiler asks: the latter declares `--windowing file`. No other windowing can be published without a DICOM row.
- An independent tester of scores (a model) then published a min-max model with the default, since its DICOM files had no window, and 21 of 24 files with one missed by up to 0.10. So the default
  now needs rows on which each other windowing would have failed, as `test_only_files_with_a_window_confirm_the_default_windowing` shows.
- A logit's error of `d` moves a cell by `d * p * (1 - p)`. So if the cells at 0.5 are within the tolerance, the mean is within the tolerance times the mean of `4 * p * (1 - p)`, which is
  now its limit. A filter's errors nearly cancel, so any difference above the file's rounding also starts the search for another setting, and fails if one explains it.
- Means with fewer than 6 decimals do not count.

**Rejected.** Mask files as a further input: vendors' pipelines resize and threshold their masks afterwards, so the files would rarely have the model's cells.

**Cost.** A vendor with only PNG rows needs one more flag for a new publication. A pipeline with masks that is not bit-exact adds a search to the compilation.

**Limit.** A declaration can be false, and a shift that no flag expresses can keep a mean.

**Tests.** `test_png_rows_do_not_confirm_a_windowing`, `test_mask_means_within_the_tolerance_show_a_wrong_resize` and `test_rounded_mask_means_do_not_count`. Three tests whose rows cannot show it now declare the windowing.
