# No report named the wrong one that was delivered

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** After two corrections, the last report named only one that the PACS had refused.

**Cause.** The inherited references were dropped once a transmission had started.

**Fix.** They are dropped only after a delivery.

**Test.** `ResendRuleTest.ReportNamesTheDeliveredPredecessorOfARefusedOne`.
