# A denied canary left another pair without its comparison

**Found by.** A review of [an earlier fix](denied-canary-repeats.md) (by a model).

**Symptom.** After a restore, one of two pairs briefly had an outdated restriction. In a simulation, the waiting scan expired, and the other pair stayed unchecked.

**Cause.** Only a new scan repeated a denied canary, although the other pair needed its result.

**Fix.** It is also repeated while a pair waits for a comparison.

**Cost.** One refused canary per second in that state, until ten minutes after the last scan.

**Test.** `ADeniedFirstCanaryIsRepeatedWhileAnotherPairAwaitsItsComparison` in `src/client/canary_monitor_test.cc`.
