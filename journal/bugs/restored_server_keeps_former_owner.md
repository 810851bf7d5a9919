# A restored pair served a new owner's model to an excluded hospital

**Found by** an independent tester of the operator's tools (a model), with `restored_server_keeps_former_owner`.

**Symptom.** A name was transferred and restricted, and `model_names` was removed again. A pair that was restored from an earlier backup gave the new owner's scores to
an excluded hospital, and `status` exited with 0.

**Cause.** A transfer leaves no record. The restored servers rejected the new owner's restriction, but copied its share.

**Fix.** A server copies no share of a name for which its source has another owner. `status` then reports the missing share.

**Rejected.** Adopting the source's owner: a vendor that wins a name on one empty server would take it on all. A replicated transfer count would order the owners. It changes
the owner file and the inventory, and was not tried.

**Still open.** The restored server keeps the former owner, and serves that owner's versions under that owner's records. `infer` by name fails with `the servers disagree` until
`model_names` lists the name again. `test_a_restored_pair_adopts_the_new_owner` is an expected failure.

**Cost.** Each round lists the server's own records once more, and again after each copied share.

**Test.** `test_a_restored_pair_copies_no_share_of_an_owner_that_it_rejects`.
