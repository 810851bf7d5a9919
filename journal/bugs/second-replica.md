# A second replica counted as the standby

**Found by.** An independent tester of the spool (a model).

**Symptom.** With `synchronous_standby_names = '*'` and the standby down, a scan got 202 without an alert, and 404 after the
standby's promotion. A replica that copies the standby's `cluster_name` does the same under the documented setting.

**Cause.** [The check for archivers](wal-archiver.md) trusted a sole client with a standby's name, and every replica has
one.

**Fix.** Names are no longer trusted. The gateway asks a standby of its URL for each commit, until that standby has received a
commit during which one WAL sender was the only one. It trusts that process id for as long as it stays the only one.

**Rejected.** Always asking: each commit would cost a second round trip and depend on a second link. `client_addr` needs a
monitoring role.

**Cost.** One more pipelined statement per transaction. A gateway must reach the standby after each of its own or the standby's
reconnections, and for each commit while any other replication client is connected. A standby that replicates through a relay is
taken for the relay. With one host in the URL, only the names remain.

**Tests.** `test_commit_that_only_a_replica_with_the_standbys_name_acknowledges_is_not_confirmed`.
