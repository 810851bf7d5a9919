# A client never found the pairs that held a version

**Found by.** An independent tester of the model lifecycle (a model).

**Symptom.** With the share on 2 of 8 pairs, 6 or 7 of 30 runs of `infer` failed.

**Cause.** The resolver asked only the pool's four pairs, and the pool changed only while it had requests.

**Fix.** After 1 s without the share, the client connects to all pairs. Exchanging one pair at a time would not search 64
pairs within the 6 s of a resolution.

**Cost.** An unknown version id is denied 1 s later in a fleet of more than four pairs, and the pool takes some seconds to
shrink again.

**Test.** `FindsTheOnlyPairOfALargeFleetThatHasTheShare` in `src/client/model_resolver_test.cc`.
