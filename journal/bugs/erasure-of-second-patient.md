# An erasure deleted a second patient

**Found by.** An independent tester of the spool (a model).

**Symptom.** Two patients without an ID shared an accession number, and both were erased.

**Cause.** The check for one patient compared only the ID and its issuer.

**Fix.** Without an ID, or with leading spaces in it, it also compares a digest of the name and the birth date. Older requests
without an ID must share a study.

**Test.** `test_patient_identity.py`: `test_erasure_refuses_two_patients_whose_ids_do_not_tell_them_apart`.
