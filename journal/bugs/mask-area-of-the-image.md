# The manual called a mask's area a fraction of the image

**Found by.** An independent tester of the connectors (a model).

**How it showed.** For a lesion that covers 0.245 of an image, `LABEL/area` was 0.39 with `--crop-fraction 0.875`, and 0.19 with `--resize letterbox`.

**Cause.** Every interface gives the fraction of the mask's cells, as the page on findings defines it. The page on HL7 said "of the image".

**Fix.** Both pages now say that the area refers to what the model reads after its crop or padding. No value has changed, so there is no test.

**Rejected option.** A conversion needs the image's size, which the spool does not store and a tensor request lacks, and the model says nothing about a part that it crops.
