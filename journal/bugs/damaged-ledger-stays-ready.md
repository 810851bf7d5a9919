# A server with a damaged ledger page stayed ready

**Found by** an independent tester of the core (a model).

**Symptom.** With one zeroed page in the leader's index of bundle ids, each scan ended the session and none got a result. Between scans both
servers were ready, and `status --min-serving-pairs 1` passed.

**Cause.** The ledger's writer counted only I/O errors against its health. A weight mask's record does not touch that index, so each new session became ready.

**Fix.** Once an append finds damage, the server is not ready until it restarts, and its reason names the repair.

**Cost.** A page that only some appends touch now stops the pair. Damage is found by the first append that meets it, not at the start.

**Test.** `SqliteLedgerTest.WriterStaysUnhealthyAfterAnAppendFindsADamagedPage`.
