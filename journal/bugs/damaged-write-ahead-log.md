# A damaged write-ahead log undid confirmed commits

**Found by.** An independent tester who followed other testers' leads (a model).

**Symptom.** After a kill and one flipped bit in the log, two confirmed scans got 404 and a withdrawn report left. With a
damaged page size in the file's header, `spool recover` could not apply an intact log.

**Cause.** SQLite takes the first invalid frame for the log's end, and trusts the header's page size. The watermark was written
only after the log had been emptied.

**Fix.** The gateway verifies the frames itself before SQLite sees them. A valid frame that continues from a later commit proves
damage, and the gateway then refuses to start. `spool recover` applies the log itself, also past the damage. Damage in the last
transaction equals a torn write, so the watermark is now written before each confirmation, and that loss holds the reports.
Dropping a report now counts as an event too.

**Cost.** One small unsynced write per commit with an event. If a power loss also takes the watermark's last write, damage in
the last transaction stays silent.

**Tests.** `test_recovery_keeps_a_correction_that_only_the_log_has` and `test_loss_of_the_last_commit_holds_the_reports`.
