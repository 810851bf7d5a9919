# Two kinds of restore were not recognised

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** A withdrawn report left after the second restore of a dump on a new server. An erased one left after `spool.sqlite`
was copied back beside a later watermark.

**Cause.** The storage identity was the table's OID, which equal steps repeat. An erasure had no event number.

**Fix.** The identity includes the server's system identifier, which a standby shares. Erasures, cancellations and drops are
events.

**Cost.** `pg_upgrade` changes that identifier, so it holds the undelivered reports.

**Tests.** `test_dump_of_a_restored_dump_is_recognised_on_a_new_server` and `test_loss_of_the_last_commit_holds_the_reports`.
