# `spool mark-restored` skipped a spool that awaited its move

**Found by.** A lead of an independent tester of the operator's tools (a model).

**Symptom.** With `database_url` set and a SQLite spool in `data_directory`, the command held none of that spool's reports, and the move
then queued them.

**Cause.** It opened only the database.

**Fix.** It marks both, since either may be the restored one. A database without a spool is no error then, and a move that has begun continues.

**Test.** `test_mark_of_a_restore_reaches_a_spool_that_awaits_its_move`.
