# A release after a restore sent erased and cancelled reports

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** An operator who released the held reports before repeating the erasures, as the steps of 0.2.0 said, sent the
reports of an erased and a cancelled patient. A sender that replayed its history caused the report of an outdated version.

**Cause.** Only the [order of the steps](bug-restore-procedure.md) prevented it.

**Fix.** A gateway on a restored spool repeats the erasures, cancellations and drops of its `access_log_file` before any report
can leave. An entry names request ids, which are never used again, so it cannot affect a later scan. An entry that is followed
by `incomplete` is skipped.

**Rejected.** Recognising a replayed image, or the resend of an erased one. Without any restore, the same bytes in the same
order are a revert and a new request, and must get their reports. So not even a complete record of the lost part could tell them
apart. That half stays open, as do exclusions, which have no id in the log, and a gateway without `access_log_file`.

**Cost.** Each start reads the access log while the spool has a request from before a restore or a long outage.

**Tests.** `test_restored_spool_repeats_the_erasures_cancellations_and_drops_of_the_access_log`. The open half:
`resend_after_restore_delivers_withdrawn_report` and `restore_steps_undo_erasure`.
