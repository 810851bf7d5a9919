# A short outage or a memory limit confirmed a version that no pair could serve

**Found by.** An independent tester of the core (a model).

**Symptom.** `model activate` exited with 0, and the model went out of service: after a cut of 1.5 s between the regions during its wait, or for a stored
version that exceeded a lowered `memory_limit_mib`.

**Cause.** An unready leader's answer ended its polling and erased [its earlier answer](drained-pair-counts-as-prepared.md). A leader answered
"no wait would help" for a version above its limit, without saying that it lacked the bundles.

**Fix.** The command keeps asking a pair that serves nothing until some pair has bundles, and keeps its last other answer. A version above the limit
ends the preparation like one that cannot be loaded.

**Failed attempt.** At first the command also kept asking a leader that had [given up the load](activation-waits-for-lost-share.md), so the simulator's seeds 63 and 705
missed the promise of recovery. That answer is now final, and counts as a lack of bundles even if the pair serves nothing. Seed 1511 then still took over 10 s, so a fleet's
only pair, which can copy no share, gives up after 2 s instead of 5.

**Cost.** While no pair serves any version, an activation that replaces one takes 30 s.

**Test.** `AShortOutageOfEveryPairConfirmsNoActivation` in `tests/model_lifecycle_test.cc`, and `AVersionAboveALoweredMemoryLimitIsNotActivated` in
`tests/simulation/simulated_lifecycle_test.cc`.
