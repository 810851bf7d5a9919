# A release after a restore sent erased and cancelled reports

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** An operator who released the held reports before repeating the erasures, as the steps of 0.2.0 said, sent the
reports of an erased and a cancelled patient. A sender that replayed its history caused the report of an outdated version.

**Cause.** Only the [order of the steps](restore-procedure.md) prevented it.

**Fix.** A gateway on a restored spool repeats the erasures, cancellations and drops of its `access_log_file` before any report
can leave. An entry that is followed by `incomplete`
is skipped. An erasure's entry also names its exclusions, each of which is erased unless it has a later image.

**Cost.** Each start reads the access log while the spool has a row from before a restore or a long outage.

**Tests.** `test_restored_spool_repeats_the_erasures_cancellations_and_drops_of_the_access_log`.

**Still open.** An erasure that no `access_log_file` has, or whose image is sent again. See
[the replay after a restore](replay-after-restore.md).
