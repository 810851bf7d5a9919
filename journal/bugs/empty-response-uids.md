# A success with empty UIDs counted as a refusal

**Found by.** An independent tester of the clients (a model).

**Symptom.** The PACS got copy after copy of the report, and no overlay.

**Cause.** DCMTK refuses such a response.

**Fix.** The gateway reads the status and the message id from the response's command set.

**Test.** `test_dicom_peers.py`: `test_response_with_empty_uids_delivers_the_report`.
