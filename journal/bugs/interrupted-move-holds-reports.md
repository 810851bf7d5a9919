# A repeated `spool move` started a restore for all gateways

**Found by** an independent tester of the operator's tools (a model), with `interrupted_move_holds_all_reports`.

**Symptom.** The command was killed just before its rename, and repeated. Every new report of the database was then held as `possible_replay`.

**Cause.** The database's watermark was saved before the rename, so the repetition took the SQLite spool for a restored copy.

**Fix.** The move deletes the watermark, renames the file, and then saves the new watermark.

**Rejected.** Only renaming first: a kill after the rename would leave the old watermark beside the database, with the same effect.

**Cost.** One sync. After a kill between the two steps, the gateway has no watermark until its first start.

**Test.** `test_move_that_is_killed_at_any_sync_and_repeated_holds_no_new_report` in `tests/test_spool_move.py`.
