# A release after a restore sent erased and cancelled reports

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** An operator who released the held reports before repeating the erasures, as the steps of 0.2.0 said, sent the
reports of an erased and a cancelled patient. A sender that replayed its history caused the report of an outdated version.

**Cause.** Only the [order of the steps](bug-restore-procedure.md) prevented it.

**Fix.** A gateway on a restored spool repeats the erasures, cancellations and drops of its `access_log_file` before any report
can leave. An entry that is followed by `incomplete`
is skipped. An erasure's entry also names its exclusions, each of which is erased unless it has a later image.

**Cost.** Each start reads the access log while the spool has a row from before a restore or a long outage.

**Tests.** `test_restored_spool_repeats_the_erasures_cancellations_and_drops_of_the_access_log`.

**Still open.** A replayed history, and the resend of an erased image: `resend_after_restore_delivers_withdrawn_report` and
`restore_steps_undo_erasure`. Without a restore, the same bytes in the same order are a revert and a new request, and must get their
reports, so no record of the lost part could tell them apart. One fix is left to try: after `spool mark-restored`, hold every new
report until the operator ends that state. It needs a command of its own. If `POST /v1/reports/release` ended it, an operator who
needs the live reports would also release the old ones unchecked. A gateway without `access_log_file` repeats nothing.
