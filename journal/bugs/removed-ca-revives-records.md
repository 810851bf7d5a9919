# The removal of a CA gave effect to records that had none

**Found by** testers (models) of two earlier fixes: [retirements](retirement-ends-with-its-ca.md) and [ended restrictions](ended-restriction-suspends-model.md).

**Symptom.** After the removal of a vendor's CA, a revoked retirement refused its version again, and a former owner's `--all-hospitals` suspended the model at the next restart.

**Cause.** A record that no CA verifies fails closed, and a server did not remember that it had verified the record as one without effect.

**Fix.** The name's owner file lists the digests of those records. An unverifiable record with such a digest stays without effect. Each verification replaces the list, and no record is deleted,
so a corrected cluster file restores the record's effect. The earlier attempts, which deleted the record, failed on that.

**Left.** A server that never loads the revocation or the transfer while it still has the CA fails closed, as before.

**Cost.** Format 3 of the owner file.

**Test.** `TheRemovalOfACaRestoresNoRevokedRetirement`, `AnEndedRestrictionSuspendsNothingAfterTheRemovalOfItsFormerOwnersCa` and `AWithdrawnRevocationLeavesARetirementThatOutlastsItsCa`.
