# A short interruption made a leader place models on a dead pair

**Found by** a reviewer of the design (a model), by reading. A unit test reproduced it.

**Symptom.** After any moment of unreadiness, such as its follower's restart, a leader counted every dead pair as usable for 90 s. It dropped the models that it had taken over, and sent their clients to that pair.

**Cause.** A pair counted as failed only while the leader's own pair had been ready for 90 s, so that a cut between the regions fails no pair.

**Fix.** The verdicts are those of the last time at which that held. A pair that was alive then still gets its 90 s, and a failed one returns with its first gossip.

**Cost.** A pair that returns during the interruption counts as failed until the gossip arrives. A restart of the leader itself still forgets the verdicts.

**Tests.** `AnInterruptionOfTheOwnPairRevivesNoFailedPair` fails without the fix. `APairFailsOnlyWhileTheOwnPairIsReady` had asserted the bug: it expected the return of a pair that had failed before
the interruption. It now checks a pair that was alive then, and also that its timeout ends.

**A refuted lead of the same review.** Requests of a version above `memory_limit_mib` stop no other version's triples, since the refusal is final and the client then states no demand.
`RequestsOfAVersionAboveTheMemoryLimitStopNoOtherVersionsTriples` passes without any change.
