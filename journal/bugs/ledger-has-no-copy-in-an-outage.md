# A ledger had no copy while the next pair was down, and a copy could not be exported

**Found by** an independent tester of [the ledger's copies](ledger-lost-with-both-disks.md) (a model), by reading.

**Symptom.** While the next pair was down, a pair that lost both disks would lose all records since that outage began, although other pairs were reachable. If the pair never returned, `ledger export` refused the copy's file.

**Cause.** Only the next server of the cluster file was ever the holder. A file that was given as a source had to be an export.

**Fix.** Once the next server has been unreachable for 30 s, each round goes on to the first reachable one after it. A start already asks every server that has a copy.
`ledger export` takes a `ledger.sqlite.NAME.copy`. A copy has no seeds, which show a source's party, so it is exported together with its holder's directory, and `audit` refuses it.

**Left.** The records of those 30 s have no third copy. Without that delay, each restart would put a whole ledger on one more server. A holder that answers but cannot write is not replaced.
Nor is one of 0.3.0, as a tester of this fix (a model) showed: in an upgrade in the cluster file's order, the first pair would get every pair's ledger.
The same tester found that the guide named only the next pair's copy, which is stale after an outage. It now names every copy.

**Cost.** A further holder keeps its copy, so a long outage of a pair adds one ledger to the disks of the pair after it. If a stopped fleet starts in its file's order, at over 30 s per pair, the first pair gets all ledgers.

**Test.** `test_a_ledger_has_an_exportable_copy_while_the_next_pair_is_down`, which gets no copy without the fix.
