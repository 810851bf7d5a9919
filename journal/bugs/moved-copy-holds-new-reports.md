# The move of an old copy holds the new reports of every gateway

**Found by.** An independent tester of the spool's fixes (a model).

**Symptom.** A stopped gateway's spool was copied to another disk, and moved after `max_spool_downtime_s`. The database's running gateway then
held its new reports. `TwinferReportsHeld` and the list of held reports show that, but that gateway's log does not.

**Cause.** A cost of [the hold after a restore](replay-after-restore.md). Such a copy equals a restored backup, and its senders may replay into
any gateway of the database.

**Fix.** The state records that only the copy's age has started the hold. `spool move` refuses such a spool, before it copies anything, if the
database is in use. Its operator then either runs `spool mark-restored`, or ends the hold on SQLite. So other gateways hold their reports
only after a declared or proven restore. The command then says so, and so does each gateway's log.

| Option | Why not |
|---|---|
| Hold only the moved gateway's new reports | A replay into another gateway would deliver a wrong patient's report |
| The same, if no server has a later witness | A gateway that took a correction while it reached no server leaves the same evidence |

An independent tester (a model) showed with `refused_move_advice_marks_live_database` that the first advice also marked the intact database, since
`spool mark-restored` treats both spools of a file with `database_url`. It must, as both may be restored. The error now says to remove that key first,
which is the script's control.

**Cost.** The move of an old copy needs one more command, or a start and a release.

**Test.** `test_move_of_an_old_copy_holds_another_gateways_reports_only_during_a_declared_restore`. As an expected failure it required that the first move succeeds, which
only the two rejected options allow. It now requires the refusal, still no held report on the other gateway, and the result of both continuations.
An independent review (a model) agreed with that replacement.
