# A correction that never left hid the alert, and delayed the retraction

**Found by.** The record checker: "Held successor" (seed 203) and "No alert" (seed 336).

**Symptom.** A destination kept a wrong result without `copy_orphaned`, if the correction's report was held, dropped or withdrawn. After a restore, the retraction also waited for the held report.

**Cause.** Any successor with other pixels counted as the replacement, whatever became of its report. And a restored request awaited every undelivered successor, also one from long after the restore.

**Fix.** A result is replaced at a destination only if a successor's report has reached it, or will without a release. Otherwise it has the alert. A retraction awaits no held successor that was
accepted after the restore's end, since that one repeats no lost request.

**Left.** It still awaits a held successor that is in the backup, or that arrived during the restore, now with the alert. That report, or a lost one that it repeats, may have left in the lost part, and
[nothing shows whether it has](unsent-result-is-retracted.md). If it has, the retraction would follow the newer result. A release or a drop ends the wait.

**Cost.** One more read in the recheck of a request with corrected pixels. While a restore holds a correction, its predecessor has the alert. Spool format 7 has one more optional field.

**Test.** `test_result_gets_an_alert_once_its_correction_will_not_replace_it`, `RetractionAwaitsNoHeldCorrectionThatFollowsTheEndOfARestore` and `RetractionAwaitsAHeldCorrectionThatMayRepeatALostOne`.

**Corrected after a test.** An independent tester of the patients (a model) found a false alert once the correction had expired before its predecessor (`expired_correction_raises_false_alert`). A missing
replacement is now also a cause of a review, which the predecessor stores, and only that keeps the alert after the expiry. See `test_expiry_of_a_correction_changes_no_alert_of_its_predecessor`.

That test failed once in 26 runs: a recheck from the same batch failed during the drain and stored the former state, and the correction expired before the next one. The test now awaits a later
batch. The failure also showed that the state before a rejection note hid the review from the same recheck, which now reads it first.
