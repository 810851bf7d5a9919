# The audit passed although an export lacked records

**Found by.** A reviewer of the journal and the manual's limits (a model).

**How it showed.** `audit` exited with 0 for an export with a deleted row, and for one without a little-used pair.

**Cause.** It allowed any 1% of the records to be unmatched, since the two exports have different times.

**Fix.** A ledger holds a prefix of each session. So an unmatched record before a matched one always fails, and a session
without any matched record fails unless the auditor gives `--max-unmatched-fraction`.

We first called lost last rows unfixable. An independent reviewer (a model) objected that they look like an earlier export only
because an export does not state its size. It now stores each table's row count.

Two cases have no fix. An export that really is older, or is forged to look so, cannot be told from an honest one, since a ledger
has no times. And the two honest exports of a pair of 0.1.0 hold the same rows, so nothing tells them from one export and
its copy. The check for reuse covers the union of the sources in both cases.

**Cost.** An audit must be repeated, or get the option, if a pair began a session between the two exports. Export format 3, which 0.2.0 cannot read.

**Test.** `test_the_audit_fails_if_an_export_lacks_one_record_or_one_short_session`. It replaces an expected failure that
deleted a random row, which was a session's last in about one run of 110.
