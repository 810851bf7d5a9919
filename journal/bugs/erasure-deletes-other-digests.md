# An erasure deleted another patient's expired digests

**Found by** an independent tester of the expiry (a model), by reading.

**Symptom.** After an erasure by an accession number or a Patient ID that two patients share, a correction of the other patient's expired result raised no alert.

**Cause.** Only the unexpired matches were checked for several patients.

**Fix.** With matches, an erasure deletes only the digests of their patient or their studies. Without any, it refuses a selection of several patients, as it does for requests.

**Cost.** The digests of a merged patient's former ID stay after an erasure by the accession number, if its match is in another study. An erasure by that ID deletes them.

**Tests.** `SharedAccessionNumberErasesOnlyThePatientOfItsMatches` and `test_erasure_of_a_shared_patient_id_keeps_the_digests_of_the_other_patient`.
