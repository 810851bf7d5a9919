# A restore repeated a report after its cancellation

**Found by** an independent tester with a record of clients' requests (a model).

**Symptom.** A report was undelivered in the backup, and then delivered. A later `cancel` succeeded. After the restore and a release, an equal copy left.

**Cause.** The command left tombstones only for the requests that it changed.

**Fix.** It also leaves one for each match whose report is delivered. That changes nothing in the present spool.

**Cost.** One tombstone per such match.

**Test.** `test_restore_repeats_no_report_that_had_left_before_its_cancellation`.
