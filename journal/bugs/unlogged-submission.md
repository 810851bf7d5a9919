# A crash left a stored scan out of the access log

**Found by** a review of the known issues (by a model).

**Symptom.** A gateway crashed between a scan's commit and its confirmation. The request was evaluated and delivered, and had no `submit` entry.

**Cause.** The entry followed the commit.

**Fix.** An entry with the outcome `received` precedes the commit, as a command's does. It has the ids that the scan gets if it is new.

**Rejected.** Adding the missing entries at the next start: a shared spool does not say which gateway has accepted a request, and the request log also has the outcomes of unconfirmed ones.
A marker in the spool: its deletion is a second commit, or else each crash repeats entries. Logging `accepted` first: each resend would show a request that never existed as accepted.

**Cost.** One more entry per scan, and with `access_log_file` one more sync before its confirmation. A resend's entry has ids that no request gets.

**Test.** `test_scan_whose_commit_outlasts_a_crash_has_an_entry`. Two tests that list a log's entries now also expect the new one.
