# The watermark missed a rejection note, and a return to another spool

**Found by.** An independent tester of the spool (a model). The second case by a reader of the code (a model).

**Symptom.** The wrong patient's report left after `spool.sqlite` was copied back from just before a rejection note. It also
left after a gateway had moved to a database, got the correction there, and went back to its SQLite backup.

**Cause.** A note had no event number. A watermark with another spool's id was ignored, since a move left one.

**Fix.** A note is an event. Another spool's watermark marks the spool as restored, and a move writes the target's. A damaged
state row is rebuilt under the watermark's id.

**Cost.** A gateway that joins a database without a move, and keeps its old `spool.watermark`, holds that database's undelivered
reports once.

**Tests.** `test_loss_of_the_last_commit_holds_the_reports` and `test_backup_from_before_a_move_is_recognised_*`.
