# A revoked dealer's pooled bundles still mask scans

**Found by** reading the code (a model), and reproduced on real processes.

**Symptom.** After a dealer's certificate was revoked, or its table deleted, each pair still used up to a pool of its bundles. An idle pair kept them
for any time. Whoever controlled that dealer knew those masks, and could have made the results wrong.

**Cause.** A reload closed the dealer's connections, and nothing connected a bundle to the connection that had delivered it.

**Fix.** A bundle survives a reload only if its connection does. That also covers a dealer that was stopped before its revocation. The follower drops
its half and reports a failed order, so one honest server suffices.

The first form counted the follower's report as a second end of the order, so the leader never ordered from that dealer again in the session. An
independent reviewer (a model) found that.

The mutant without the follower's acknowledgement then passed `BundleThatReachesOnlyOneServerIsNeverAdmitted`. It ended many sessions, which that
test noticed only if an accepted attempt failed with one. The test now also requires that no session ends.

**Rejected.** Ending the session would fail running attempts whenever a drained dealer is removed.

**Cost.** A reload also drops good bundles whose connection has closed. The follower's half [stays for half a second](reload-ends-session.md). The session's weight masks stay, since their `F` is already open.

**Test.** `test_a_revocation_at_either_server_drops_the_dealers_pooled_bundles` and `ReloadDropsOnlyTheBundlesOfDealersThatItCannotAuthenticate`.
