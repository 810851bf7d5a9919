# The move of an old copy holds the new reports of every gateway

**Found by.** An independent tester of the spool's fixes (a model).

**Symptom.** A stopped gateway's spool was copied to another disk, and moved after `max_spool_downtime_s`. The database's running gateway then
held its new reports. `TwinferReportsHeld` and the list of held reports show that, but that gateway's log does not.

**Cause.** A cost of [the hold after a restore](bug-replay-after-restore.md). Such a copy equals a restored backup, and its senders may replay into
any gateway of the database.

**Still open.** Not passing the hold on would trade this delay for a wrong patient's report. Left to do: a log line in the other gateways.

**Test.** `test_move_of_an_old_copy_holds_no_report_of_another_gateway`, an expected failure.
