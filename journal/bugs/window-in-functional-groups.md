# A window in functional groups was ignored

**Found by.** A reviewer of the manual's limits (a model).

**Symptom.** A single-frame file with its window and rescale in functional groups was stretched between its extremes, so the model scored another picture than a viewer shows.

**Cause.** The decoder read only top-level attributes.

**Fix.** Frame VOI LUT and Pixel Value Transformation come from the frame's groups, then the shared ones, then the top level.

**Not changed.** A display shutter and a PNG's gamma stay ignored. The input must equal the vendor's training pipeline, and pydicom, Pillow and OpenCV apply
neither. Damage that leaves a valid JPEG stream cannot be detected: the result is the exact encoding of another picture, and the format has no checksum.

**Tests.** `test_window_and_rescale_of_functional_groups_are_applied`. `test_damaged_but_valid_jpeg_file_is_refused` is an expected failure.
