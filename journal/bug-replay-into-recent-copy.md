# A recent copy of a running spool holds no replayed report

**Found by.** An independent tester of the spool's fixes (a model).

**Symptom.** A running gateway's files are copied, and restored within `max_spool_downtime_s` without `spool mark-restored`. The copy's
reports are held, but a [replayed image's](bug-replay-after-restore.md) outdated report leaves.

**Cause.** The changed storage starts a new timeline, so no witness applies. The origin differs too, since the copy is from the middle of a run.

**Still open.** It was found too late for a tested fix. Left to try: check the witnesses against the timeline and commit count from before that
change, as after a move. A clone of a running gateway must not count.

**Test.** `test_recent_copy_of_a_running_spool_holds_a_replayed_report`, an expected failure.
