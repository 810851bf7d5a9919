# A restored server served the former owner's versions

**Found by** an independent tester of the operator's tools (a model). It is the rest of [an earlier bug](restored_server_keeps_former_owner.md).

**Symptom.** After a transfer and the removal of `model_names`, a server from an earlier backup served the former owner's versions under that owner's records, and `infer` by name failed.

**Cause.** A transfer left no record, so a server could not tell the new owner from a rival that had won the name on an empty server.

**Fix.** A server that commits a change of the owner that its cluster file assigns stores that assignment, with the next number. An operator's servers copy the highest one before any record.
It decides wherever the cluster file lists no owner. So a rival gains nothing: only a cluster file gives a number.

| Rejected | Why |
|---|---|
| Count each change of a server's owner | One server that starts with an old cluster file accepts the former owner's stored activation again, and would return the name on all |
| Let the first stored activation override the assignment | A server that has only the new owner's restriction would return to the former owner |
| Copy from the partner | One operator could then transfer a name on the other's servers |

**Regressions.** An independent tester (a model) found two in the first form, a7f4bf11.

| Script | Cause | Fix and test |
|---|---|---|
| `late_reload_returns_name_to_former_owner` | A server with an old cluster file recorded the former owner at the new owner's commit, which it had rejected | The commit must have a record of the listed owner that is in force. `AServerWithAnOldClusterFileAssignsNoNameToItsFormerOwner` |
| `restored_server_reverts_to_reserved_owner` | A restored server got the new owner's records from its partner, and kept the backup's assignment | The number is at least the change's sequence, so a later record of the listed owner replaces it from any source. `ARestoredServerRecordsTheListedOwnerAtItsPartnersRecord` |

**Left.** A transfer under 0.3.0 is recorded only by the owner's next change while the name is listed. An operator that restores its only server must list the name again. Meanwhile its partner
enforces the new owner's restriction, and `infer` by name fails.

**Cost.** The owner file has format 3 if it has an assignment. Once the new owner has made a change, only another assignment and a change return the name.

**Test.** `test_a_restored_pair_adopts_the_new_owner`, `ARestoredServerAdoptsTheLastOwnerBeforeItServes` and `NeitherAnOldDiskNorAnOldClusterFileReturnsANameToItsFormerOwner`.
