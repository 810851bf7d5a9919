# A picture of another body part gets a score if no attribute says so

**Found by.** A reviewer of the manual's limits (a model).

**Symptom.** A PNG, JPEG or TIFF file of a leg, or a lateral DICOM image that is coded `AP` and described in unlisted words, gets a confident score.

**Cause.** Eligibility rests on attributes, and nothing recognises anatomy in the pixels.

**Attempt.** A check of the pixels, which a hospital could run without the weights: the distance of a normalised 32x32 thumbnail from the calibration images, as one
minus its correlation with their mean, or as its residual beside 16 principal components. The limit is the largest distance among the 128 calibration images, or
among 4,358 training images. The table has the refused images. The 14 other DICOM samples show 6 distinct pictures.

| Images | Correlation, 128 | Correlation, 4,358 | Residual, 128 | Residual, 4,358 |
|---|---|---|---|---|
| 310 test scans | 9 | 0 | 3 | 0 |
| Those with a black border | 304 | 0 | 304 | 0 |
| Those with one side opaque, as in a large effusion | 275 | 9 | 195 | 1 |
| 2 chest radiographs of other sources | 2 | 1 | 1 | 0 |
| 14 other DICOM samples | 14 | 7 | 14 | 7 |

A limit that refuses all other pictures also refuses most images of the severe finding. The wider one passes half of the other samples, and needs thousands of
images. No lateral image was available. Either would also publish a statistic of the vendor's images in the manifest. So the check was not adopted.

**Rejected.** A required declaration of the view for such files: a sender would set it once for all, so it proves nothing, and every existing client would break. An approval for
each unlisted word beside a coded view [accepted 18 of 130 frontal cases](../view-evidence.md).

**Open. Test.** `test_other_picture_without_contradicting_attributes_is_refused` is an expected failure.
