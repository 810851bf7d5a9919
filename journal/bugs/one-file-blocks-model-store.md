# One bad share or record blocked all others

**Found by.** Independent testers of the model lifecycle and of the operator's tools (models). An independent tester who
followed earlier leads (a model).

**Symptom.** A replaced server copied 0 of 3 intact shares behind one corrupt or oversized share. A read error on one record
kept a server from serving any model.

**Cause.** Each round of replication began with the same version and ended at its failure. The load ended at the first read
error.

**Fix.** The share with the fewest failed copies goes first. The load skips an unreadable file like a corrupt one.

**Cost.** None.

**Test.** `AShareThatCannotBeCopiedBlocksNoOther` and `AnUnreadableCorruptOrUnwrittenRestriction…` in
`tests/model_lifecycle_test.cc`.
