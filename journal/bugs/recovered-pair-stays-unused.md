# A recovered pair gets no scan for over 30 s

**Found by** the project's fault test with four pairs.

**Symptom.** After its workers had stalled for 10 s, a pair got no scan in the next 30 s.

**Cause.** A penalty only decayed, so 10 s of lag took 46 s to fall below the reports' resolution. An idle latency from a slow first
scan counted for 30 s.

**Fix.** Both expire 20 s after their last scan.

**Cost.** A pair that stays slow is tried every 20 s instead of every 30 s or more. `SlowPairIsAvoidedUntilItRecovers` keeps its limits.

**Test.** `RecoveredPairGetsAScanWithinThirtySeconds`. `LagBecomesAPenaltyThatDecays` checked the decay at 30 s. It now checks it at 10 s,
and the expiry at 20 s.
