# An alert ended when its result expired

**Found by.** An independent tester of the connectors (a model).

**Symptom.** `image_absent` and `copy_orphaned` ended without an acknowledgement, while the report was still under the wrong patient.

**Cause.** The expiry ignored the alert.

**Fix.** A request with an alert does not expire. The query omits such requests, so they delay no other's expiry.

**Cost.** Its result and identifiers stay beyond `result_retention_hours`, until the alert ends or it is erased.

**Test.** `NoteTest.RequestWithAnAlertExpiresOnlyAfterItsEnd`. `AnExpiredRequestLeavesNoMarkAndGetsNone` demanded the expiry, and now ends the alert first.
