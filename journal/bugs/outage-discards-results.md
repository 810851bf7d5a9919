# A database outage of over 10 s could discard finished results

**Found by** a repeated run of the process tests under load: `test_results_that_arrive_during_a_database_outage_are_stored_after_it` counted 32 evaluations of 24 requests.

**Symptom.** The requests that had ended during an outage of PostgreSQL's standby were evaluated again after it. No result was wrong or lost.

**Cause.** A regression of [the detection of a stalled dispatcher](stalled-dispatcher-stays-ready.md). During an outage, an exchange waits behind the timeouts of the maintenance and of other
transactions: 11 to 12.5 s in each of 6 measured outages. From 10 s on the dispatcher counted as stalled. If the outage ended then, the first transaction advanced the spool's clock beyond
the leases' end without renewing them, and the exchange discarded their outcomes. A restart of the standby at that moment repeated it in 4 of 6 runs.

**Fix.** The time of an exchange does not count while the database is unavailable. The gateway is then unready anyway, and renews no lease. A disk error does not stop the count,
since it persists while other transactions succeed.

**Cost.** A stall of the disk thread that overlaps an outage is reported later, by at most the outage's duration.

**Test.** `DispatcherTest.ExchangeThatWaitsDuringADatabaseOutageKeepsItsLeasesWithASharedSpool`, on both databases.
