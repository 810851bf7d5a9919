# A backup was mixed with the write-ahead log of a later crash

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** After a backup was extracted over a crashed gateway's directory, 4 or 5 confirmed scans got no report, and every
metric was 0.

**Cause.** SQLite applied the later log to the older file. The later state row counted no undelivered report, so none was
claimed.

**Fix.** The state counts its commits. Before SQLite opens the file, the gateway compares the first count in the log with the
file's, and refuses a gap. Each start also counts the reports again, which repairs a spool that was already mixed in this way.

**Rejected.** Deleting the log automatically: it may hold the only copy of confirmed scans.

**Cost.** A log that release 0.2.0 wrote has no count, and is not checked.

**Test.** `test_backup_beside_a_later_write_ahead_log_is_refused`.
