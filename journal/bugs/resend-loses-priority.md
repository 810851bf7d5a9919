# A held report and a correction lost their priority

**Found by.** An independent tester of the clients (a model), the second case by reading.

**Symptom.** An urgent resend released a held backfill report as backfill. An archive's correction of a pending urgent scan was backfill.

**Cause.** The raised priority was stored only for a pending request, and a held report has no lane to raise. A correction had only its
sender's priority.

**Fix.** The priority is stored while the report is undelivered. A correction gets at least that of the unfinished request that it corrects.

**Test.** `ResendRuleTest.UrgentResendRaisesAHeldReport` and `CorrectionKeepsThePriorityOfAnUndeliveredReport`.
