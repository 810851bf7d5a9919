# Gateways kept each other from starting, and exited without their database

**Found by** independent testers of the limits and of the promises (models), with `restored_backlog_prevents_second_gateway` and `gateway_exits_without_database`.

**Symptom.** After the restore of 96,000 undelivered reports, neither of two gateways was ready within 90 s. A gateway that started during an outage of PostgreSQL, or whose
connection took 2 s, exited.

**Cause.** Every start read all held reports in one exclusive transaction, for a conversion from format 3. The other gateway exited after its lock timeout, and each of its
connections ended any transaction older than 2.5 s.

**Fix.** On PostgreSQL that conversion runs only for a spool of format 3. A new connection ends only a session without a statement for 2.5 s. A starting gateway repeats
the opening of its database every second, and logs each error, until it succeeds or gets SIGTERM.

**Still open.** It does not listen meanwhile, so senders get a refused connection instead of 503. Marking a restore still holds all reports in one transaction.

**Failed.** Repeating every error also repeated a wrong role, which an existing test caught. libpq has no error code for a failed connection, so a refused login is
recognised by its English text.

**Cost.** A wrong host no longer ends the process.

**Test.** `test_new_connection_ends_no_long_transaction_that_makes_progress` and `test_starting_gateway_waits_for_its_database_until_it_is_terminated`.
