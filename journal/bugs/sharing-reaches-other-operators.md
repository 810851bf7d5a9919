# A sharing could reach other operators

**Found by.** A review of the documents' stated limits (by a model).

**Symptom.** A cluster file that listed the known operators' public CAs beside its own operators' got the same shares.

**Cause.** One common key per operator counted as the replacement of a CA.

**Fix.** If the keys differ from the recorded ones, both parties must already hold the version, which an honest operator of
another cluster does not claim. A new sharing at every change of keys would have kept a single pair from getting its lost
share back after a CA's replacement.

**Cost.** After a CA's replacement, a version that one party no longer holds gets a new id.

**Test.** `AClusterThatOnlyListsTheOperatorsCasGetsAnotherSharing` in `src/model/publication_test.cc`. The test of a real
replacement now states that the cluster holds the version.
