# A cut between the operators discarded every pool

**Found by** the fleet's benchmark `region_cut`.

**Symptom.** After a cut of 60 s, the first result took up to 15.6 s, the backlog 136 s, and new scans had a p99 of 5.74 s.

**Cause.** A silence of 5 s ended the session, which wiped its weight masks, bundles, triples and OT state.

**Fix.** The session [continues on new connections](../session-resumption.md). That entry has the argument for single use, the figures and the cost.

**Test.** `ResumptionTest.PoolOutlastsACutOfAMinute`, and `ResumedSessionTest` with its mutants. `SilenceEndsTheSessionWithAPartnerOfAnEarlierRelease` shows the former behaviour.
