# A slow start skipped the copy of missed records

**Found by.** An independent tester of the core (a model).

**Symptom.** A pair without dealers missed a restriction and restarted on busy cores. It served the excluded hospital, although a current server was reachable.

**Cause.** The [catch-up's](stale-server-after-restart.md) timeout of 1 s ran while the server computed its known answer, before its event loop started. The verification of stored records,
or a pause, could use it up too.

**Fix.** The timeout is counted in 20 timers of 50 ms, each set by the previous one, so any blockage takes only one of them.

**Cost.** A slow start beside a silent server takes up to 1 s longer.

**Test.** `ABlockedEventLoopDoesNotUseUpTheTimeoutOfTheCatchUp` in `tests/model_lifecycle_test.cc`.
