# An erasure kept the request under a former patient with other UIDs

**Found by.** A review of the documented limits (a model).

**Symptom.** After a correction with new UIDs, erasing the right patient only named the request under the former one.

**Cause.** The spool alone cannot tell which of two patients an image belongs to. An [earlier attempt](erasure-misses-original-with-other-uids.md) therefore kept a delivered one.

**Fix.** The erasure asks the PACS. It includes an earlier request with the same input and exposure time whose report has ended, if the PACS has the match's image and no series of
the other's study has that image. Any other answer keeps and names it.

**Cost.** Only an erasure with such a candidate waits for the PACS, for up to 10 s. A recheck of an absent image always searches its study's series.

**Test.** `test_erasure_includes_the_image_under_a_former_patient_and_other_uids`, and `test_erasure_keeps_a_copy_that_may_be_another_patients` for the limits.
