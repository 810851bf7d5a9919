# RLE and RGB frames with swapped Rows and Columns were scored

**Found by.** An independent tester of the clients (a model).

**Symptom.** A radiograph of 1516 x 982 pixels got the logits 2, 6, -11 instead of -134, 75, 87.

**Cause.** [The check](swapped-dimensions.md) ran only on uncompressed gray frames. RLE, unlike the other codecs, stores no dimensions.

**Fix.** The check runs on the first channel of every uncompressed or RLE frame.

**Cost.** A copy of one channel of a colour frame. The check's [false refusals](tilted-radiograph.md) apply to these frames too.

**Test.** `test_swapped_dimensions_of_rgb_and_rle_frames_are_refused`.
