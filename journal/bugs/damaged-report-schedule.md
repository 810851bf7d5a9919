# A flipped bit in its schedule blocked a report

**Found by.** An independent tester of the clients (a model).

**Symptom.** The report was never sent, and no metric showed it.

**Cause.** No key authenticates the lane and the due time, and no query selected the damaged row.

**Fix.** Maintenance makes a report due whose lane or due time is out of range.

**Test.** `ResendRuleTest.ReportWithADamagedScheduleIsDelivered`.
