# After an operator's CA replacement, a publication restores no lost share

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** The only server of one party lost its disk, without a backup. `model publish` drew a new version, so an accepted request of the former one got no result.

**Cause.** [A sharing goes to changed CA keys](sharing-reaches-other-operators.md) only if both parties still hold it.

**Still open.** The vendor cannot tell an operator with a new CA and an empty disk from another operator, which must never get the same sharing. Trusting one party's claim to hold the version
is unsafe too: an operator that makes it in two clusters, once as each party, would get both shares. Uploading only to a party with unchanged keys would be safe, but covers
only that party's loss, and was not built.

**Test.** `DISABLED_APublicationRestoresALostShareAfterTheReplacementOfACa` in `src/model/publication_test.cc`.
