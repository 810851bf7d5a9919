# An interrupted recovery left a copy that no erasure reached

**Found by.** A new test that kills `spool recover` at each sync, and erases a patient before it is repeated.

**Symptom.** `recovery/spool.sqlite` in `data_directory` kept the erased patient's rows, under the spool's key.

**Cause.** Only the next recovery removed its work directory.

**Fix.** Whoever opens and locks the spool removes it.

**Cost.** None.

**Tests.** `test_recovery_can_be_killed_at_each_sync_and_repeated_after_a_correction_and_an_erasure`.
