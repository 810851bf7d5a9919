# A confirmed resend got no report

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** After a drop, or after `[dicom.reports]` was added, each resend got `0000` and no report.

**Cause.** The resend was equal to a request without a report.

**Fix.** A resend that needs a report is equal only if the request's report is undelivered or delivered.

**Test.** `ResendRuleTest.ResendGetsAReportUnlessOneIsUndeliveredOrDelivered`.
