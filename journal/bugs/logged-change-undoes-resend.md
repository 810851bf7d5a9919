# A repeated log entry undid a confirmed resend, and two restores repeated none

**Found by.** An independent tester of the spool's fixes (a model).

**Symptom.** A regression of [the repetition of the access log](restore-revives-erased-reports.md): after a restore, an
image was confirmed as the duplicate of a request that had been erased or cancelled in the lost part. A later start then erased
or cancelled it. Also, neither `spool move` nor a restore under a running gateway repeated any entry.

**Cause.** The design assumed that a request id is never confirmed after its erasure. In a restored spool it can be. Only a
start and a witness read the log.

**Fix.** An equal resend stores its time, and an entry before that time is skipped. The move repeats the entries in its source.
A running gateway repeats them whenever the spool's timeline changes.

**Rejected.** An event number in place of the time: the log has none, and a later outage raises the number up to which requests
count as restored.

**Cost.** One more update per equal resend of a request from before the start. The comparison relies on the clocks of the gateway and the database to
within the duration of a restore.

A gateway that starts only after the resend can still find the spool behind its own watermark. It then holds that report again, with the
alert, as it did before. So the runbook starts all gateways before any resend.

**Tests.** `test_entry_that_is_repeated_late_undoes_no_resend`, `test_running_gateway_repeats_the_erasures_of_its_access_log`,
and the case `move` of `test_restored_spool_repeats_*`.
