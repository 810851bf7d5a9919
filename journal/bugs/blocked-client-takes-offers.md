# A client behind a slow uplink stopped another hospital's backfill

**Found by** an independent tester of [the upload window](slow-uplink-stops-results.md) (a model).

**Symptom.** While one hospital sent 200 live scans over 10 Mbit/s, none of another hospital's 16 backfill scans got a result in 20 s. That happened
in 4 of 6 runs with the window, and in 2 of 5 before it.

**Cause.** The client asked for offers of spare capacity while its window was full. Its live scans outranked the backfill, and it could not use the offers.
The cause of the failures before the window was not established.

**Fix.** A request that waits for the window has no demand.

**Cost.** While other clients wait too, such a client needs a new offer each time its window opens.

**Test.** `ScansThatWaitForTheUplinkAskForNoOffer`.
