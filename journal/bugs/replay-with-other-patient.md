# A replay with another Patient-ID could not be erased

**Found by.** An independent tester of the spool (a model).

**Symptom.** The replay got 200, and no search found it under that ID.

**Cause.** A replay returned before its identifiers were read.

**Fix.** It gets 409. Adding the ID to the digest of the contents would have broken stored keys. A request of 0.1.0, which ignored the
header, is replayed for any ID. The first fix refused that replay, as a tester of the operator's tools (a model) found.

**Test.** `test_patient_identity.py`: `test_replay_with_another_patient_id_is_refused`, and
`RequestSearchTest.RequestWithoutAnOriginIsReplayedForAnyPatientId`.
