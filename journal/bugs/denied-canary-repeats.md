# A denied first canary was repeated for ten minutes

**Found by.** A review of an earlier fix (by a model).

**Symptom.** After a restore, one scan of an excluded hospital made its gateway send each pair a canary every second.

**Cause.** A first canary is repeated until ten minutes after the version's last submission, although its denial had already failed the waiting scans.

**Fix.** After a denial, only a new submission repeats it.

**Cost.** None.

**Test.** `ADeniedFirstCanaryIsRepeatedOnlyForANewScan` in `src/client/canary_monitor_test.cc`.
