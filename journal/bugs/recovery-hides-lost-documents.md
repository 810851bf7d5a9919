# A recovery hid the loss of the pair update

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** The page of the table `documents` was zeroed. `spool recover` exited with 0, and the gateway then looked for a pair that had
been replaced.

**Cause.** The command accounted only for requests.

**Fix.** It compares the salvaged documents with the table's index or the table. Unless one of them is readable and complete, it names the
loss and the remedy, and exits with an error. If the schema is unreadable too, it has nothing to compare with.

**Test.** `test_recovery_reports_lost_documents`.
