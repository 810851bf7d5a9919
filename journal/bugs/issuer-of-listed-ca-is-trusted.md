# The runbook made a dedicated CA's root trusted

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** `ca.crt` held an intermediate CA and its root. A certificate from another intermediate of that root got a
result.

**Cause.** The runbook copied the whole file, and every certificate in `ca_certificate` is a trust anchor.

**Fix.** The runbook copies the first certificate. A cluster file with a CA and its issuer is refused, since either could be
the intended anchor.

**Cost.** Such a file must be edited before the upgrade.

**Test.** `test_a_cluster_file_with_a_ca_and_its_issuer_is_refused` in `tests/test_operator_commands.py`, which fails on
0.2.0.
