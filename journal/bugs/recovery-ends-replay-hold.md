# `spool recover` ended the hold of an open restore

**Found by** an independent tester of the operator's tools (a model), with `recovery_ends_replay_hold`.

**Symptom.** After a recovery between steps 4 and 6 of a restore, a replayed history sent the report of pixels that a correction had replaced.

**Cause.** The new spool did not get `is_replay_expected`. Rebuilding a damaged state lost that flag and `is_restore_open` in the same way.

**Fix.** The recovery copies the flag. If the state is lost, nothing shows whether a restore is open, so the recovery and the rebuild both set it.

**Rejected.** Deriving the flag from the held reports, since an open restore may have none yet.

**Cost.** After damage to the state's row, new reports are held until `POST /v1/reports/release?cause=possible_replay`.

**Test.** `SpoolRecoveryTest.NewReportsStayHeldDuringAnOpenRestore`.
