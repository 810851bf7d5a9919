# The random scenarios never started a session as production does

**Found by** a review of the tests that were eased (by a model).

**Symptom.** No failure was seen. The pool filled before readiness only with more than 32 connections. The default is 125, and the scenarios had at most 4.

**Cause.** The condition was added when two tests that depend on their seed failed without it.

**Fix.** A tenth of the seeds have 125 connections.

**Still open.** The condition remains. Without it (the commit "Fill the pool before readiness with any number of connections"), 2,000 seeds had no violation, but two load tests failed on one seed each.
`FastLinkIsUsedFromAColdStartWithScaledMemory` had a p99 of 3.10 s instead of 2.95, against its limit of 3. In `FailoversTakeAtMostFiveSeconds`, no retried scan took the 2 s that show a failover. The first was not examined.

**Test.** `simulation_seeds`.
