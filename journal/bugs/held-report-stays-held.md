# The corrected image did not replace a held report

**Found by.** An independent tester who followed the leads of others (a model).

**Symptom.** After a correction of the patient and the orientation, each resend got `0000`, and the old report stayed held.

**Cause.** The two inputs could not be compared.

**Fix.** The [sketch](correction-with-other-pixels.md) compares them, and a nearly equal picture withdraws a report that is
already held.

**Test.** `ResendRuleTest.NearlyEqualPictureOfAnotherPatientHoldsTheReportAndItsResendWithdrawsIt`.
