# The audit took a copy of one operator's export for the other's

**Found by.** A reviewer of the journal and the manual's limits (a model).

**How it showed.** `audit` passed on two files that both came from operator 1.

**Cause.** It counted the sources of a record, whoever wrote them.

**Fix.** A server records only its own seeds, so those show a source's party. Sources of one party count as one. Files of
0.1.0 have no seeds, and still count separately. [Incomplete exports](audit-accepts-incomplete-export.md) have their own entry.

**Cost.** None. The format is unchanged.

**Test.** `test_the_audit_fails_if_an_export_lacks_the_other_operators_records` in `tests/test_operator_commands.py`, which
fails on 0.2.0.
