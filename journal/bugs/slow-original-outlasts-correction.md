# A slow original outlasts its erased or refused correction with new UIDs

**Found by.** An independent tester of the gateway (a model).

**Symptom.** During an image's slow first upload, its correction with new UIDs was accepted, and the right patient erased. The upload then
got 200 instead of 503, and a report under the wrong patient. A refused correction has the same effect.

**Cause.** Only the correction's request records its picture, and the original shares no UID with it.

**Fix.** An exclusion keeps the sketches of its last 32 images, which depend on no model. A delayed image is compared with those of the exclusions
since its receipt, in the transaction that would accept it. An erasure must keep no picture, so it keeps a 16-bit tag of the acquisition time, and
refuses each delayed image whose time is compatible. A temporary refusal keeps no sketch, since its sender repeats it.

Tags now also depend on the identifier's kind. Before, erasing patient 777 refused a slow upload with the accession number 777.

**Rejected.** The time alone for refused images. In a backfill without acquisition times, each lateral view would refuse every slow upload, without end.

**Cost.** A finally refused image is decoded once more, and keeps about 400 bytes. After an erasure, a slow
upload of another patient gets 503 or `A700` once if either image lacks an acquisition time.

**Test.** `test_slow_first_upload_does_not_outlast_its_correction_with_new_uids`,
`test_refused_correction_without_an_acquisition_time_refuses_only_its_slow_original`,
`ResendRuleTest.SlowOriginalDoesNotOutlastItsErasedCorrectionWithNewUids` and `ErasureOfAPatientDoesNotConcernAnEqualAccessionNumber`.

**A correction with another modality.** An independent tester of the fix (a model) changed the correction's modality too, so it left no sketch
(`test_slow_first_upload_does_not_outlast_its_correction_with_another_modality`). The first fix sketched every such image. One that cannot be decoded
leaves no picture, or forwarded documents with a placeholder time would refuse slow uploads without end. The median upload of a skipped
CT slice of 512 x 512 pixels rose from 6 to 17 ms (200 slices, one run on a loaded machine).

**Partly undone.** An independent tester of the fix (a model) measured 1.8 s instead of 0.04 s for a skipped JPEG 2000 mammogram, which also delayed chest images. So only an
instance with the SOP class of a CR or DX image is sketched despite its modality. A correction that changes both stays open, as the test's expected failure.

Nor does a search name such a correction's delivered original (`test_search_names_the_delivered_original_of_a_secondary_capture`).
