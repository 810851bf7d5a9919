# The daily audit read the first day's exports

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** On the second day each export failed, since its file existed, and the audit passed on the old files.

**Cause.** The runbook used fixed names, and `ledger export` overwrites nothing.

**Fix.** A server's export has the time in its name, so that one from a lost disk is never overwritten. The merged file is
deleted and written again.

**Cost.** Exports accumulate until the operator deletes them.

**Test.** `test_the_runbook_works_as_written` exports and merges twice, and expects the later scans in the audit.
