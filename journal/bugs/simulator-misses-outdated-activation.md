# The simulator passed a server that takes the last activation to arrive

**Found by.** A review of the simulator with planted bugs (by a model).

**Symptom.** A mutant that ignores an activation's sequence passed every seed.

**Cause.** Servers missed a change only while they were down, and a restarted server copies the current records before others ask for its own. The checker
looked only after the fault, when the replication could have repaired the damage.

**Fix.** Eight further seeds isolate or pause a running server during the changes. In all seeds, the checker compares each server's records every 50 ms.

**Cost.** About 10 s of one core in CI.

**Test.** `mutant_last_activation_wins`, which the first of those seeds finds.
