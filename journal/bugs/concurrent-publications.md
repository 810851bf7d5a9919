# Concurrent publications lost a sharing or evicted each other

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** Two first publications of one file confirmed two versions, and the record kept one seed. After 30 abandoned
uploads, 1 to 3 of 6 concurrent ones failed.

**Cause.** Nothing locked the publication record, and a new upload evicted the one with the lowest version id.

**Fix.** The command locks the model file while it updates the record. The server evicts the upload that has been idle
longest.

**Cost.** None.

**Test.** `test_publications_of_one_file_update_its_record_in_turn` in `tests/test_model_records.py`; `ANewUploadEvicts…` in
`tests/model_lifecycle_test.cc`.
