# Slow commits discarded every result

**Found by.** Independent testers of the spool and of the promises (models).

**Symptom.** With syncs of 1.2 s, a gateway confirmed 150 scans and stored none of their results. After a database outage of 12
s, running scans were evaluated and counted twice.

**Cause.** A lease that had expired could be neither renewed nor used, even if no other gateway had claimed its row. Renewals
waited on one thread with the other background work.

**Fix.** Only another claim ends a lease. Every transaction starts with any overdue renewal, so a gateway neither discards nor
reclaims its own work. After an outage it leaves other gateways' expired leases alone for 2 s. With the same syncs, 89 of 126
results had been stored when the load ended.

**Cost.** A takeover that coincides with a database outage starts up to 2 s later.

**Tests.** `SpoolTest.LeasesThatNobodyHasClaimedOutlastSlowCommits`, `DeferredTakeover*` and
`test_results_that_arrive_during_a_database_outage_are_stored_after_it`. `WriteAfterAnotherClaimIsDiscarded*` no longer expects
an unclaimed lease's outcome to be discarded, which was the bug.
