# An erasure did not list a report that had just left

**Found by.** An independent tester of the spool (a model).

**Symptom.** 9 to 12 of 300 erasures answered `may_be_in_pacs: false` wrongly.

**Cause.** The response came from the search, an earlier transaction.

**Fix.** Each batch is read again in the transaction that changes it.

**Test.** `ResendRuleTest.ErasureListsAReportThatLeftAfterTheSearch`.
