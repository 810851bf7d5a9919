# A gateway's late request waits behind its hospital's newer ones

**Found by** the runbook's tests on busy cores, with four closed-loop HTTP clients of one gateway, and a supply of about 5 bundles/s.

**Symptom.** Single requests waited for 15 to over 60 s, while hundreds of newer ones took 1 s.

**Cause.** The router starts live requests before late ones, so a closed loop takes each new bundle. The order changes only once the late request
is expiring, which at a gateway is at half of the request's timeout.

**Fix.** Once a request has been late for 30 s outside an outage, and its queue has started no such request for a second, the oldest one starts as a
live scan before the newer ones.

The first form counted the 30 s from the submission. It failed two tests in which an outage's backlog must not delay a new scan.
The second also acted while the client had no new scan. A flood's backlog then made 4% of other hospitals' scans late in the simulator.

**Cost.** In a lasting overload, up to one new scan per second, client and version becomes late. A request can still wait for 30 s.

**Test.** `LateRequestStartsWithinAMinuteBesideItsClientsNewerOnes`, which was an expected failure.
