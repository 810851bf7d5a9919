# The statistics lost outcomes in a database outage or a crash

**Found by** an independent tester of the promises (a model), with `statistics_lose_counts_in_database_outage`.

**Symptom.** After outages of the standby, `/v1/statistics` lacked outcomes that clients had read.

**Cause.** An outcome was counted in memory, only if its commit reported success, and a failed write discarded the counts.

**Fix.** The transaction that stores outcomes also stores their counts, under a random key. Every second, one transaction adds such documents to the sums and deletes them.

**Rejected.** Updating the sums in the outcome's transaction: all gateways' exchanges would wait for one lock.

**Still open.** Skips and turnaround times are still counted in memory, so a crash or a failed commit can lose a second of them. `ended_requests_total` still counts only
the commits that reported success.

**Cost.** One insertion and one deletion for each group of an exchange, and one transaction more per second.

**Test.** `StatisticsStoreTest.CountsEachStoredOutcomeOnceAfterACrash`.
