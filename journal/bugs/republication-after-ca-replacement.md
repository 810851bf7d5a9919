# After an operator's CA replacement, a publication restores no lost share

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** The only server of one party lost its disk, without a backup. `model publish` drew a new version, so an accepted request of the former one got no result.

**Cause.** [A sharing goes to changed CA keys](sharing-reaches-other-operators.md) only if both parties still hold it.

**Fix.** The vendor cannot tell an operator with a new CA from another operator. It need not, if the other party has only ever had its present keys: each holder of one share has then been the partner of the same
operators, whom the vendor's cluster file already trusted not to collude with it. So `publish` restores a version that a server still holds under that condition, and records the new keys.

**Rejected.** Trusting one party's claim to hold the version without that condition: an operator that makes it in two clusters, once as each party, would get both shares.

**Left.** If both parties have replaced a CA since the sharing was drawn, and the vendor has not published in between, `publish` still draws a new version.

**Cost.** An operator that falsely claims the version in a second cluster, as the same party, gets the same sharing there. It learns nothing by that. The first cluster's next publication then gets a new version.

**Test.** `APublicationRestoresALostShareAfterTheReplacementOfACa` and `NoSequenceOfRestorationsGivesAnOperatorBothShares` in `src/model/publication_test.cc`. As an expected failure, the first gave no evidence that the cluster had the
version, and so contradicted `EachPairOfOperatorsGetsItsOwnSharing`. `DISABLED_APublicationRestoresALostShareAfterTheReplacementOfBothCas` shows the rest.
