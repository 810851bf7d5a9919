# A gateway with a stalled disk thread stayed ready, and kept its requests

**Found by** an independent tester of the spool (a model), with `stalled_tombstone_volume_stops_evaluation`.

**Symptom.** The volume of `tombstone_file` stalled. The gateway confirmed scans but evaluated none, and no other gateway took over its running requests.

**Cause.** The dispatcher shares one disk thread with the maintenance, nothing monitored it, and other threads kept renewing its leases.

**Fix.** Whatever the cause, a gateway is unready while an exchange with the spool has not ended for 10 s, and then renews no lease of a pending request. The time is
counted in polls, so a pause of the process does not count.

**Rejected.** 5 s: a database that does not answer takes up to 8 s to fail, and its error names the cause.

**Cost.** After such a stall, the requests that were running are evaluated again.

**Test.** `DispatcherTest.StalledDiskThreadIsReportedAndReturnsTheRunningRequestsToASharedSpool`, on both databases.
