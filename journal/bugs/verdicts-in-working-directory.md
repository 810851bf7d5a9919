# A gateway keeps the copy of its verdicts in its working directory

**Found by.** An independent tester of the spool's fixes (a model).

**Symptom.** Without `data_directory` and `$CACHE_DIRECTORY`, a gateway writes `canary.verdicts` where it was started. Another such gateway that starts there adopts those verdicts.

**Cause.** [The copy](restore-readmits-pair.md) appends its file name to an empty directory.

**Fix.** Without a directory, the gateway keeps no copy, as for the pair update. The package always sets the variable.

**Cost.** Such a gateway's verdicts are only in its database.

**Test.** `test_a_gateway_takes_no_verdict_from_its_working_directory` in `tests/faults/test_canaries.py`.
