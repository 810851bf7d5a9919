# A refused start deleted the write-ahead log

**Found by.** An independent tester of the spool (a model).

**Symptom.** A gateway refused an emptied `spool.sqlite`, and `spool recover` then found nothing. Without the start, it
recovered all 3 requests from the log.

**Cause.** SQLite takes a file of 0 or 1 bytes for a new database, and deletes a log beside it.

**Fix.** The check of the log, which precedes SQLite, refuses a file without a page whose log has commits, and names `spool
recover`.

**Cost.** None.

**Tests.** `test_refused_start_on_an_emptied_file_keeps_the_log_for_the_recovery`.
