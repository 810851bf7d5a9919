# A cluster file with another operator's public CA could get a recorded sharing

**Found by** the author of [the publication record](../model-owners.md) (a model), who left it to the vendor's review of the file.

**Symptom.** A file that listed a recorded CA beside a new one looked like the replacement of a CA. If the servers claimed to hold the version, `publish` sent the recorded sharing to holders of the new key.

**Cause.** A CA certificate is public, and nothing showed that the recorded operator had chosen the new one.

**Fix.** A server's inventory lists the CAs that its own cluster file has for its operator. A sharing goes to a further key only if a server that a recorded key has authenticated lists it.
That server would let the key's holders copy its shares anyway. Otherwise `publish` draws a new version.

**Rejected.** A signature of the old CA on the new one: the replacement of a lost CA could not have it.

**Cost.** To keep a version, the vendor must publish before the operator's last server has a new certificate, and to servers of this release.

**Test.** `ServersThatClaimTheVersionUnderAnotherCaGetAnotherSharing`, and `test_a_sharing_goes_to_a_further_ca_only_if_its_operator_lists_that_ca` in `tests/test_model_records.py`.
`ASharingFollowsAnOverlappingReplacementOfACa` now has the endorsement.
