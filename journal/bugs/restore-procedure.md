# The steps of a restore sent corrected, erased and cancelled reports

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** Resending "everything since the backup" delivered an original's report before its correction arrived. The release
of the held reports preceded the repeated erasures, which omitted cancellations and used request ids that no longer matched.

**Cause.** The runbook. A restored spool has no record of these changes, so only the operator's steps can apply them.

**Fix.** Erasures and cancellations are repeated first, by patient. Each image is then sent once, in its present version, and
the held reports are resolved last.

**Rejected.** Holding every new report after a restore until a person ends the replay: that would also stop the reports of live
and urgent scans. It was [built later](replay-after-restore.md), which changed the steps again.

**Cost.** The hospital needs its own record of erasures. A sender that replays its history anyway still causes the outdated
report, which the correction's report then names as its predecessor.

**Test.** `test_documented_steps_send_no_corrected_erased_or_cancelled_report` follows the new steps. It replaces two scripts
that followed the old ones, and also passes on the earlier program.
