# A publication stops a ready pair

**Found by** an independent tester of the core (a model).

**Symptom.** After accepted publications, an idle and ready pair refused every scan for lack of memory. With two requested models,
neither was served.

**Cause.** A publication reserves its memory out of what the pool has left for one scan. The leader took no memory from a version
with waiting clients, so a version's own bundles blocked it, and two versions blocked each other.

**Fix.** An idle pair drops a version's bundles until its scan fits, and a version whose clients wait [claims
memory](../../docs/internals/sessions.md#memory). The first form started a claim only at a refusal or probe. Simulator seed 75951 still failed,
because a request with a deadline of 1 s ends before its probe. A client's demand now suffices. The cost is the dropped bundles.

**Test.** `MemoryContentionTest.PublicationsLeaveTheActiveVersionInService`, `SeedsWithLittleMemoryServeTheSecondVersion`, and the
simulator's progress check. Later changes moved those two seeds away from the short deadline, so they passed without that part of the fix.
`RequestsWithAShortDeadlineClaimMemory` builds the case directly: all 10 requests succeed, and none without the fix.
