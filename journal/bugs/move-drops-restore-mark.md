# `spool move` dropped the mark of a restore

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** A request that had succeeded after the backup failed in the database as if it had never had a result.

**Cause.** The mark was only in the source's state.

**Fix.** The move writes it into each record. The failure then [says so, and its report is held](failure-after-restore.md).

**Cost.** None.

**Test.** `test_move_keeps_the_mark_of_a_restore`. It replaces a script that expected a 404. It checks the error, the hold, and that
the PACS, which has the scores, is offered nothing more.
