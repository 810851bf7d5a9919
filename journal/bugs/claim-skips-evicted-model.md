# A flooded model renewed its memory claim forever

**Found by** the simulator, with seed 79979.

**Symptom.** With one scan per weight mask and memory for only one of two models, the smaller model's scan had no result in 30 s during the other's flood.

**Cause.** A claim passed only to a version that lacked memory at that instant. The small model got a bundle during each scan of the large one, so it lacked
nothing when a claim could start. The large model then claimed again, and evicted that bundle before the client's next attempt.

**Fix.** A version with waiting clients that lacks memory during another's claim stays queued, until it gets a claim or starts a scan.

**Cost.** Such a version can get a claim that it no longer needs, which delays the next claim by about 3 s.

**Test.** `ModelThatEachClaimEvictsGetsTheNextClaim`.
