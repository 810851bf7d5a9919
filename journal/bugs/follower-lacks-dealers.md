# Reachable dealers stay unused

**Found by** an independent tester of the core (a model).

**Symptom.** The follower lost the four selected dealers. Every scan was refused, although both servers could reach two more.

**Cause.** The leader selected dealers by its own connections alone.

**Fix.** Each heartbeat lists the selected dealers that the sender cannot reach, and both servers replace them. The list has only
dealers that the sender keeps dialling, so no entry becomes stale.

**Test.** `PairReplacesDealersThatOnlyTheFollowerCannotReach`.
