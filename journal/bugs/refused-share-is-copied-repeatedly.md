# A full server copied and planned a refused share every 3 s

**Found by** an independent tester of the core (a model), with `refused_share_is_copied_repeatedly`.

**Symptom.** An idle server that lacked the memory for one version took 5 s of CPU time in 30 s instead of 0.9, and logged a warning each time.

**Cause.** A failed copy only moved its version to the end of the order. The memory check needs the whole share and its plan.

**Fix.** After that check's refusal, the server copies the version again once one of its stored versions is gone, or after 5 minutes. Only a deletion or a restart changes the check's outcome.

**Cost.** A copy that a full queue of the store refuses at its last step also waits 5 minutes.

**Test.** `AShareThatDoesNotFitIsCopiedAgainOnlyRarelyOrAfterADeletion`, which fails without the fix, and the script.
