# `usage` omitted added pairs silently

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** With a monitor's former cluster file it counted 12 to 21 of 40 requests, and exited with 0.

**Cause.** It ignored the serial number in the servers' status.

**Fix.** It fails if a server has a later pair update. Comparing the files' digests would also fail for every drain.

**Cost.** None.

**Test.** `test_usage_fails_with_a_cluster_file_that_lacks_a_signed_pair` in `tests/test_runbook.py`, which fails on 0.2.0.
