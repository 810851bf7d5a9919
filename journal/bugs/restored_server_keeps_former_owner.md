# A restored pair served a new owner's model to an excluded hospital

**Found by** an independent tester of the operator's tools (a model), with `restored_server_keeps_former_owner`.

**Symptom.** A name was transferred and restricted, and `model_names` was removed again. A pair that was restored from an earlier backup gave the new owner's scores to
an excluded hospital, and `status` exited with 0.

**Cause.** A transfer leaves no record. The restored servers rejected the new owner's restriction, but copied its share.

**Fix.** A server copies no share of a name for which its source has another owner. `status` then reports the missing share.

**Rejected.** Adopting the source's owner: a vendor that wins a name on one empty server would take it on all.

The restored server still kept the former owner, until [assignments were recorded](restored-server-serves-former-owner.md).

**Cost.** Each round lists the server's own records once more, and again after each copied share.

**Test.** `test_a_restored_pair_copies_no_share_of_an_owner_that_it_rejects`.
