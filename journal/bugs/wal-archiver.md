# A WAL archiver counted as the standby

**Found by.** An independent tester of the spool (a model).

**Symptom.** With the runbook's `synchronous_standby_names = '*'`, `pg_receivewal --synchronous` acknowledged the commits. After
a promotion, 9 to 21 of 100 confirmed scans got 404, and no alert had fired.

**Cause.** The gateway only tested that the setting was not empty.

**Fix.** The runbook names the standby. After each commit, in the same round trip, the gateway lists the replication clients
that the setting matches. It trusts the acknowledgement if there is exactly one, with a standby's name. Otherwise it connects to
a standby of its URL, and waits until that has flushed the primary's log position. The same script then lost 0 of 100.

**Rejected.** `sync_state` needs a monitoring role, which existing installations lack, and does not tell a standby from an
archiver. An alert alone still loses the scans. Refusing every commit would stop an installation with an archiver at its
upgrade. Always asking the standby would make every commit depend on a second link. An `application_name` in the `pg_basebackup`
command would also name that command's own connection, so the runbook uses `cluster_name`.

**Cost.** One more statement per transaction. While the acknowledgement is ambiguous, also at least one round trip to the
standby. With a single host in the URL, only the alert remains.

**Tests.** The two tests of an archiver in `tests/test_spool_replication.py`.
