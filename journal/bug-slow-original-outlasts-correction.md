# A slow original outlasts its erased or refused correction with new UIDs

**Found by.** An independent tester of the gateway (a model).

**Symptom.** During an image's slow first upload, its correction with new UIDs was accepted, and the right patient erased. The upload then
got 200 instead of 503, and a report under the wrong patient. A refused correction has the same effect.

**Cause.** Only the correction's request records its picture, and the original shares no UID with it.

**Fix.** Open. None has been tried.

**Test.** `test_slow_first_upload_does_not_outlast_its_correction_with_new_uids`, an expected failure.
