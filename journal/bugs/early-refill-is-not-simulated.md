# The random scenarios never started a session as production does

**Found by** a review of the tests that were eased (by a model).

**Symptom.** No failure was seen. The pool filled before readiness only with more than 32 connections. The default is 125, and the scenarios had at most 4.

**Cause.** The condition was added when two tests that depend on their seed failed without it.

**Fix.** The condition is gone, and a tenth of the seeds have 125 connections.

**Test.** `simulation_seeds`.
