# A failed export left a file that failed the merge

**Found by.** An independent tester of the operator's tools (a model), with `failed_export_blocks_merge`.

**Symptom.** After `ledger export` had failed on a full disk, its empty file matched the runbook's `pair*.export`, and failed every merge.

**Cause.** The export was written under its final name.

**Fix.** It is written as `NAME.partial`, and renamed once it is complete.

**Test.** `test_failed_export_leaves_no_file`.
