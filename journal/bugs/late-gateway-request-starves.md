# A gateway's late request waits behind its hospital's newer ones

**Found by** the runbook's tests on busy cores, with four closed-loop HTTP clients of one gateway, and a supply of about 5 bundles/s.

**Symptom.** Single requests waited for 15 to over 60 s, while hundreds of newer ones took 1 s.

**Cause.** The router starts live requests before late ones, so a closed loop takes each new bundle. The order changes only once the late request
is expiring, which at a gateway is at half of the request's timeout.

**Fix.** Once a request has been late for 15 s outside an outage, and its queue has started no such request for 3 s, the oldest one starts as a
live scan before the newer ones.

The first form counted that time from the submission. It failed two tests in which an outage's backlog must not delay a new scan.
The second acted after 1 s without progress, and made up to 4% of the new scans late in `FloodOfALimitedSupplyMakesNoOtherScanLate`.
The third waited for 30 s. It passed the unit test and did nothing at a gateway, which submits a request again every 30 s. An independent tester of the fix (a model) found that.

**Cost.** In a lasting overload, up to one new scan per 3 s, client and version becomes late. A request can still wait for 15 s after it becomes late, and again after each submission.

**Test.** `LateRequestStartsWithinAMinuteBesideItsClientsNewerOnes`, which was an expected failure.
