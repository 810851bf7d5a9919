# `spool move` discarded the newer pair update

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** After a move into a database that a gateway with an outdated cluster file had created, no gateway reached a pair.

**Cause.** The target's document always won.

**Fix.** The pair update with the higher serial number wins. Lifecycle records need no such rule, since the servers repeat them.

**Cost.** None.

**Test.** `SpoolTest.CopyKeepsThePairUpdateWithTheHighestSerialNumber`.
