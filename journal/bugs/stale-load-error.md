# An earlier load error refused a single pair's activation

**Found by.** An independent tester of the core (a model), by reading.

**Symptom.** The follower lacked a share until it was published again. If its next load took over 2 s, `model activate` failed with "no pair got its bundles".

**Cause.** The leader abandoned the preparation after that time if it had any load error, and the error stays while the next load runs.

**Fix.** Only a load that fails at the end of that time ends the preparation.

**Cost.** None.

**Test.** `ASlowLoadAfterALoadErrorDoesNotRefuseAnActivation` in `tests/simulation/simulated_lifecycle_test.cc`.
