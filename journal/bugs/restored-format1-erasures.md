# A restored spool of 0.1.0 repeated no logged erasure

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** The backup was recognised by its age, but an erased patient was back, and the release sent erased and cancelled reports.

**Cause.** The restore was recorded for the requests up to the present event number, which was 0 before the conversion.

**Fix.** Each batch of the conversion extends the restore's marks to its requests.

**Test.** `test_restored_spool_of_format_1_repeats_the_erasures_of_the_access_log`.
