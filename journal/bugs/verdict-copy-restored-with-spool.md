# Without a cache directory, a restore of the spool ended a canary verdict

**Found by.** A review of the documents' stated limits (by a model).

**Symptom.** After a restore, a dropped pair with an intermittent fault passed its first canary and got scans again.

**Cause.** The [only copy of the verdicts](restore-readmits-pair.md) was in `$CACHE_DIRECTORY`. Without that variable it was in `data_directory`, which the restore replaces.

**Fix.** The gateway keeps a second copy in `TOMBSTONE_FILE.verdicts`, on the volume that must already outlast a restore, and adopts the verdicts of both. The counts of readmissions keep a stale copy from undoing one.
A verdict is no tombstone, since a readmission ends it and it belongs to no request.

**Cost.** One more synced file for each change of the verdicts.

**Left.** The loss of the spool and both copies, after which the gateway equals one that has not yet seen the fault. A single pair that is wrong from its first canary needs an expected result from the vendor, which was not built.

**Test.** `test_a_verdict_outlasts_a_restore_without_a_cache_directory` in `tests/faults/test_canaries.py`.
