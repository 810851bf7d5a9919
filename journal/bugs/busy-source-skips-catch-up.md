# A pair that started during a publication served an excluded hospital

**Found by** an independent tester of the core (a model), with `restarted_pair_serves_excluded_hospital`.

**Symptom.** A pair that had been down during a confirmed restriction gave the excluded hospital 38 to 56 results in the 6 to 11 s after its start.

**Cause.** Its sources were planning a new version, and their inventories waited behind that in the store's queue. The
[catch-up](stale-server-after-restart.md) gave up after 1 s, although they had completed the handshake.

**Fix.** A loaded store answers an inventory from memory, for vendors too. That omits nothing which the server has confirmed, since it
confirms only after the queue's operation. The timeout of 1 s now covers only the handshake, and a connected source has the link's 3 s.
A server takes 64 connections from its operator's servers instead of 16, since a refusal also counted as the end of a source.

**Rejected.** Waiting without a limit for a connected source: one server with a stalled disk at its own start would keep every starting pair unready.

**Cost.** Beside a source that is connected and still loading its store, a start takes up to 4 s instead of 1 s.

**Test.** `AStartingServerGetsARestrictionFromSourcesWithBusyStores` and `AStartingServerAwaitsTheSlowAnswerOfAConnectedSource` in `tests/model_register_test.cc`.
