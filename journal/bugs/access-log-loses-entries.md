# The access log lost entries in a burst or a power loss

**Found by** a review of the known issues (by a model).

**Symptom and cause.** Only the entries of `cancel` and `erase` were synced to `access_log_file`. Without that file, journald's rate limit dropped entries.

**Fix.** Every entry is synced before its response or transmission, and concurrent entries share a sync. The unit turns journald's rate limit off, which no test runs.

**Left.** A scan's entry follows its commit, so a crash between them leaves an unconfirmed request without a `submit` entry. Its reads and reports have theirs. An entry before the commit
would double the entries and the syncs of every scan. Without `access_log_file`, journald decides when to sync.

**Cost.** With `access_log_file`, one more sync before each confirmation, read and transmission. Its effect on the rate is not measured.

**Tests.** `test_entry_is_synced_before_its_response`, and the expected failure `test_scan_whose_commit_outlasts_a_crash_has_an_entry`.
