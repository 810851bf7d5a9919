# A gateway of 0.2.0 answers 409 once its shared spool is converted

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** After the first gateway of a PostgreSQL spool is upgraded, a gateway of 0.2.0 answers valid uploads with 409 instead of 503.
An HTTP sender may take that for an idempotency conflict, and not retry. C-STORE gets `A700`. No scan is confirmed.

**Cause.** 0.2.0 reports the newer format as a failed precondition.

**Fix.** The released binary cannot change, so no gateway or command converts a shared spool that it still uses. They read the state of an earlier
format twice, 2 s apart, and refuse if it has changed. The gateway of 0.2.0 keeps serving, and systemd restarts the upgraded one until the last
of them has stopped.

| Option | Why not |
|---|---|
| The age of the last write | A database whose clock has stepped back would be refused until it catches up |
| `pg_stat_activity` | Both releases have one application name, which a URL may also replace |
| Rename a column, so that 0.2.0 gets an SQL error and answers 503 | It changes the format, and replaces the message that explains a failed downgrade |

**Cost.** The conversion takes 2 s longer, and each opening has one more transaction.

**Still open.** A gateway of 0.2.0 that is paused or cut off from the database for those 2 s answers 409 afterwards. It is unready, and confirms nothing.

**Tests.** `test_spool_is_converted_only_after_the_previous_release_has_stopped`. The expected failure
`test_previous_release_refuses_uploads_to_a_converted_spool_as_retryable` needs the conversion, so it now pauses the old gateway.
An independent review (a model) agreed with that replacement.
