# A restarted pair served a replaced version or an excluded hospital

**Found by.** A review of the documents' stated limits (by a model).

**Symptom.** A pair that had been down during a confirmed change answered from its old records until a round of replication
reached a current server.

**Cause.** Nothing ordered the first round before the first answer, and that round asked one server, which might have been
down too.

**Fix.** A starting server takes the records of up to eight servers of its operator at once, and is unavailable until they
have answered or 1 s has passed.

**Not fixable.** A pair that reaches no current server cannot tell a partition from the failure of all other pairs, during
which it must serve. Both cases give it the same messages, so it serves its old records in both. Only a lease from a majority
would prevent that, and would stop the last pairs of a fleet. The only other way is to confirm no change while any server is
unreachable, which gives up the rollback with a server down.

**Cost.** A start takes up to 1 s longer if another server is silent.

**Test.** `ARestartedServerDoesNotName…` in `tests/model_lifecycle_test.cc`. The partition is the expected failure in
`tests/simulation/simulated_lifecycle_test.cc`.
