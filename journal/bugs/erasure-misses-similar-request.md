# An erasure missed the image under its former patient

**Found by.** A review of the code (by a model).

**Symptom.** After a correction with a nearly equal picture, erasing the right patient left the image and its result under the wrong
one. A cancellation of the study was refused for two patients.

**Cause.** The search followed only superseded requests, and such a correction supersedes none.

**Fix.** The search also follows a similar request that is marked as corrected. An equal resend or a release by id removes the mark,
so that erasing a reverted patient keeps the current one.

**Test.** `ResendRuleTest.ErasureIncludesANearlyEqualPictureUnderTheWrongPatient` and `ErasureOfTheRevertedPatientKeepsTheCurrentOne`.
