# A report's mask area was no fraction of the image

**Found by.** An independent tester of the connectors (a model), with `mask_area_counts_padding`.

**How it showed.** For a lesion that covers 0.245 of an image, `LABEL/area` was 0.39 with `--crop-fraction 0.875`, and 0.19 with `--resize letterbox`. The manual promised "of the image".

**Cause.** Every interface gave the fraction of the mask's cells. The first remedy only changed the manual, since the spool did not have the image's size.

**Fix.** A delivery context has Rows and Columns, as optional attributes. The HL7 message, the SR and the overlay weight each cell by its part of the upright image, so padding counts nothing.
The script now gets 0.243 and 0.241. A model that neither pads nor crops keeps its values.

**Kept.** The JSON's `mask_areas` is the fraction of cells, as every release's manual defines it: a tensor request has no image, and programs compare it with `twinfer reference`.

**Limit.** A mask says nothing about what the model crops. A report that was queued before the upgrade has no size, and assumes the input's aspect ratio.

**Tests.** `test_reported_area_is_a_fraction_of_the_image` and `MasksTest.ImageFractionOmitsPaddingAndIncludesCroppedParts`.
