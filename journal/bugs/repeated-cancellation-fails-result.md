# A repeated cancellation failed a request that had succeeded

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** A request was pending in a backup and then succeeded, and `cancel` deleted only its report. After the restore it was `failed`.

**Cause.** The access log's entry did not say which requests had ended, so its repetition failed each one that was pending in the backup.

**Fix.** The entry lists the ended requests first, and has their number as `ended_count`. Those lose only their reports, and are evaluated
again. An entry of 0.2.0 [has no such field](former-cancellation-fails-result.md).

**Rejected.** Never failing a request: one that the cancellation had failed would then succeed.

**Test.** `test_repeated_cancellation_changes_no_outcome`.
