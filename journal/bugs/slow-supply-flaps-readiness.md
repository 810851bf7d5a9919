# A model's readiness flapped with one bundle in 30 s

**Found by** the review of [the readiness rule](readiness-ignores-supply.md), whose first case this is.

**Cause.** A dealer at its supply limit sent what a stalled one does.

**Fix.** A dealer's heartbeat states the mean time between one pair's bundles at its limit, and the leader adds that to the 20 s for which a model may lack a bundle. An interval above a minute adds nothing: a live scan
cannot wait for it, so the model is rightly servable only around each bundle.

**Cost.** A limited dealer that stalls is noticed later by that interval.

**Test.** `ModelStaysServableWhileEachBundleTakesThirtySeconds`, which was an expected failure. `ModelBecomesUnservableIfItsDealerDeliversNothing` is unchanged.
