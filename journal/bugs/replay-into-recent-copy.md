# A recent copy of a running spool holds no replayed report

**Found by.** An independent tester of the spool's fixes (a model).

**Symptom.** A running gateway's files are copied, and restored within `max_spool_downtime_s` without `spool mark-restored`. The copy's
reports are held, but a [replayed image's](replay-after-restore.md) outdated report leaves. The same holds for a dump without the
watermark, and for a snapshot on which `spool recover` runs first.

**Cause.** The changed storage starts a new timeline, so no witness applies. The origin differs too, since the copy is from the middle of a run.

**Fix.** That change, and a recovery, store a *branch point*: the former timeline and its first commit that the spool lacks. Commands and a
move keep it until a gateway starts, which takes a witness of that commit or a later one for a restore. The state also has the name of the
last gateway. A SQLite copy that opens under another name is a clone, whose original rightly continues, and gets no branch point.

**Rejected.** Counting every such copy as restored: each clone's live reports would wait for a person.

**Cost.** Two fields in the state, without a new format. A running gateway commits every second, so a copy of it needs the release even if it
lacks no scan. A copy that is restored under another gateway's name equals a clone, and still needs `spool mark-restored`.
A spool of 0.2.0 has no name, so its clone may count as restored once.

**Tests.** `test_recent_copy_of_a_running_spool_holds_a_replayed_report`, also after a recovery and a move, and
`RestoreWitnessTest.CopyFromTheMiddleOfARunShowsARestoreUnlessItIsAClone`. The case `rename` is an expected failure.
