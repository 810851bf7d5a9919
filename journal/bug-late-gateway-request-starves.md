# A gateway's late request waits behind its hospital's newer ones

**Found by** the runbook's tests on busy cores, with four closed-loop HTTP clients of one gateway, and a supply of about 5 bundles/s.

**Symptom.** Single requests waited for 15 to over 60 s, while hundreds of newer ones took 1 s.

**Cause.** The router starts live requests before late ones, so a closed loop takes each new bundle. The order changes only once the late request
is expiring, which at a gateway is at half of the request's timeout.

**Still open.** No fix has been tried. A fixed part of a client's attempts for its oldest request would bound the wait. That changes the policy that
keeps new scans timely behind an outage's backlog, so it needs all load tests again.

**Test.** `LateRequestStartsWithinAMinuteBesideItsClientsNewerOnes` is an expected failure. The two runbook tests that showed the bug
now [run on free cores](test-time.md#tests-that-need-a-minimum-throughput), which avoids its trigger and does not fix it.
