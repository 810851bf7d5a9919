# A confirmed rollback or restriction was lost

**Found by.** An independent tester of the model lifecycle (a model).

**Symptom.** With four pairs, a confirmed rollback was undone by an earlier activation from a machine whose clock was ahead.
With four operators, a confirmed restriction never reached two of them. With one of four servers down, no rollback was sent
at all.

**Cause.** The quorum was two servers per party. Two such quorums need not meet, servers copy only within one operator, and
`activate` required the quorum before it sent anything.

**Fix.** A record needs two servers of each operator and a majority of all servers, whose inventories then show any
superseding record. The first leader breaks a tie, so one half of a fleet can still confirm. An activation is sent if the
reachable servers have the version, and then reports a missing quorum.

**Cost.** With more than half of the servers down, a change takes effect where it arrives, and the command exits with 1.

**Test.** `FourPairLifecycleTest` and `ARollbackIsSentWithoutAQuorum…` in `tests/model_lifecycle_test.cc`.
