# An erasure deleted another patient's note

**Found by.** An independent tester of the spool (a model).

**Symptom.** Two patients' studies had one accession number, and one had only a note without an issuer. The erasure by that number was not
refused. Also, an erasure that a failing tombstone volume had refused deleted the patient's exclusions at the next import of the access log.

**Cause.** The count of patients exempted such a note, whatever its Patient ID. The import ignored a `failed` entry for exclusions.

**Fix.** The note is exempt only if another match has its Patient ID. A `failed` entry voids the exclusions of the last entry with its request
ids, which also holds for the logs of earlier releases.

**Cost.** A selection by accession number is refused if it meets a former patient's note in another study. Select by patient then.

**Test.** `test_erasure_is_refused_if_it_selects_another_patients_note`, `ImportSkipsTheExclusionsOfAFailedErasure`.
`ExclusionInTheStudyOfARequestIsNoSecondPatient` demanded the exemption for another Patient ID, and now demands the refusal.
