# A small cropping model misses a mirrored correction

**Found by.** An independent tester of the clients (a model).

**Symptom.** A correction changed the patient and mirrored the pixels. With a 64 x 64 input and `--crop-fraction 0.875`, 10 of 18 wrong
reports left, and none at 128 x 128 or 224 x 224. With `--resize letterbox`, 16 of 200 rotated corrections were missed at 64 x 64, and 1 of 50 at 128 x 128.

**Cause.** The sketch was made from the model's input. An odd margin shifts a mirrored input by one pixel, which is half a cell.

**Fix.** The sketch is made from the whole image, stretched to the input's size with the bilinear filter. That commutes with mirrorings and rotations.

**Rejected.** Correlating at several shifts. A sketch has only whole cells, and each further comparison adds false holds.

**Cost.** A second decoding of each DICOM image, for a model that crops, pads or has another filter. Format 4 is unreleased, and keeps its number:
such a model's sketches from earlier builds of 0.2.1 match no new one, so only an equal input links those requests. Their recent changes' tags match none either.

**Test.** `test_mirrored_correction_holds_the_report_of_a_small_cropping_model`.
