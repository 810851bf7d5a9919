# A flipped resend kept the old overlay

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** The tint was on the other side of the current image.

**Cause.** The upright inputs were equal, and the orientation was not compared.

**Fix.** Another orientation is a correction.

**Test.** `test_gateway_corrections.py`: `test_flipped_resend_gets_the_overlay_of_its_own_pixels`.
