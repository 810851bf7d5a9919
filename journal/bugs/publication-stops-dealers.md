# A publication stopped the dealers' supply of the active model

**Found by.** A tester (a model), with a network of 48 blocks of LayerNorm and GELU.

**How it showed.** For 11 to 20 s after that network's publication, no dealer delivered a bundle of the active model. 123 of 559 requests were refused.

**Cause.** A dealer built a plan inside an order's task, and each further order of that version blocked another worker on a mutex. The other
version's orders then timed out, which cut the dealer's window to 1.

**Fix.** Plans are built on a thread of their own. Their orders wait without a worker, and count as progress, so the leader extends their timeout.
Refusing them would also free the leader's window, but it would count as a failure, and delay each first bundle by the retry's 5 s.

**Left.** One plan is built at a time, since the memory limit has room for one. So after a dealer's restart, a small model can wait for a deep one's plan.

**Test.** `DealerTest.ASlowPlanDelaysNoOtherVersionAndCountsAsProgress`, and the script `publication_stops_dealers`.
