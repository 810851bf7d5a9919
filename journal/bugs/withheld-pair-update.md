# A gateway that reaches only removed servers keeps using them

**Found by.** The design review of [pair updates](../pair-updates.md) (a model).

**Symptom.** The operators replace a gateway's only pair, and leave the removed servers running with their former cluster file. The
gateway keeps sending its scans there. Its results are right.

**Cause.** A gateway learns of an update only from the servers that it knows, and an update never expires.

**Why it is open.** To that gateway, the removed pair is indistinguishable from the one surviving pair of an unchanged fleet, which must
serve. Only an expiry tells them apart. That is a new feature: both operators would have to sign again at intervals with their offline
CAs, and one missed date would stop every hospital. Either operator alone ends the removed pair's service by stopping its server.

**Test.** `test_a_gateway_leaves_a_removed_pair_that_forwards_no_update`, an expected failure.
