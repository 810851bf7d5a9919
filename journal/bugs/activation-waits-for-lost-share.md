# An activation waits 30 s for a share that the follower has lost

**Found by** the simulator, with seed 29865.

**Symptom.** The only follower returned with an old disk during an activation. The command failed only after 30 s, so the repeated
publication missed the promise of recovery.

**Cause.** The leader answered that a wait could help, although every load of the version failed.

**Fix.** If the load still fails after 5 s of a preparation, the leader ends it, and says that it lacks bundles.

**Cost.** A pair whose follower needs over 5 s to copy the lost share switches unprepared. If no other pair is prepared, the command must be repeated.

**Test.** `ActivationEndsEarlyIfTheFollowerHasLostTheShare`.
