# A move discarded a canary verdict

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** After `spool move` into a database that had an earlier readmission of a pair, the gateway used the pair that it had dropped.

**Cause.** A verdict and a readmission share a document's key, and a move kept the target's document.

**Fix.** A copied verdict replaces a readmission. Nothing orders the events of two spools, and only a person may end a verdict.

**Cost.** A pair that was readmitted in the database after the moved verdict must be readmitted again.

**Test.** `ACopiedVerdictReplacesAnEarlierReadmission` in `src/gateway/canary_service_test.cc`.
