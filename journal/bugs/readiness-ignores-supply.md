# A model's readiness does not follow its supply

**Found by** the review of [the readiness rule](../readiness-and-upgrades.md), an independent tester of the model lifecycle (a model), and
a new test.

**Symptom.** Three cases:

1. A model was unservable while a bundle took over 20 s.
2. A fifth active model counted as servable, although it exceeded the dealers' memory.
3. Of two models that do not fit in memory together, one was unservable until a scan arrived, which no client sends to an unready model.

**Cause.** The rule saw only whether a version was loaded, and when its pool last held a bundle.

**Fix.** The 20 s do not run while the pair works on an order, a weight mask or a scan, unless the version's last order has failed. A version
that waits for memory counts like one that is not loaded. Dealers report their memory limit in dealer protocol 2, and such a version
counts only if it fits one of them.

**Regressions of the first form,** found by two independent testers (models). With all dealers dead, a model with waiting scans stayed
servable beside another model's idle pool. A load error that was never retried kept a fifth model unservable. A version without a bundle now
needs an available dealer, and a load error counts only while the load is retried.

**Rejected.** Loading every active version once costs a weight mask per version and session. Progress reports from a dealer that waits for
its supply limit would keep orders there for a minute, which now move to another dealer after 5 s.

**Cost.** A stalled dealer shows up to one `bundle_timeout_s` later. A dealer of release 0.2.0 reports no limit, so case 2 needs upgraded dealers.

**Test.** `ReadinessTest`, which replaces the script of case 2. Case 1 stays open for a dealer with a supply limit of one bundle per 30 s,
which sends nothing and lets orders time out like a stalled one (`ModelStaysServableWhileEachBundleTakesThirtySeconds`). That test
checked one instant, which the fix moved out of the gap. It now checks a whole minute. A leader sees the same for the first 30 s as with a dealer that never
delivers, which must make the model unservable by then. Only a new message from the dealer could separate the two.
