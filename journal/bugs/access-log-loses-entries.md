# The access log lost entries in a burst or a power loss

**Found by** a review of the known issues (by a model).

**Symptom and cause.** Only the entries of `cancel` and `erase` were synced to `access_log_file`. Without that file, journald's rate limit dropped entries.

**Fix.** Every entry is synced before its response or transmission, and concurrent entries share a sync. The unit turns journald's rate limit off, which no test runs.

**Left.** A crash after a scan's commit left it without an entry, until [a later fix](unlogged-submission.md). Without `access_log_file`, journald decides when to sync.

**Cost.** With `access_log_file`, one more sync before each confirmation, read and transmission. Its effect on the rate is not measured.

**Tests.** `test_entry_is_synced_before_its_response`.
