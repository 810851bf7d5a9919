# Dealers that only the leader listed stopped a ready pair

**Found by** an independent tester of the core (a model).

**Symptom.** The dealers were doubled from 4 to 8, and only the leaders' operator had applied the cluster file. One pair got no bundle and stayed ready,
although both of its servers reached the 4 former dealers.

**Cause.** The follower reported only the failed dealers of its own selection, so the leader never replaced those that only it selected.

**Fix.** A server reports every dealer whose link has failed, and every requested one that its cluster file lacks.

**Cost.** A server keeps dialling each listed dealer that has failed, about every 0.4 s, also when it no longer needs it.

**Tests.** `PairServesWhileOneServerListsOnlyTheLastDealers` and `PairServesWhileOneServerCannotReachDealersThatOnlyItsPartnerSelects`.
