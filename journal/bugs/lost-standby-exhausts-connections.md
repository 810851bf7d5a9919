# Without a standby, idle gateways took all of PostgreSQL's connections

**Found by** an independent tester of the spool (a model), with `lost_standby_exhausts_connections`.

**Symptom.** 150 s after the standby's loss, three idle gateways had all 97 sessions.

**Cause.** A backend that waits for the standby does not notice that its client has left, and each retry added one.

**Fix.** A new connection ends the gateways' backends that have waited for longer than their clients do. Their commits were never confirmed, and whoever reads them waits
for the standby with a commit of its own.

**Rejected.** Ending the holder of the exclusive lock too: further writes would then commit on the primary alone throughout the outage.

**Cost.** One pipelined statement for each connection.

**Test.** `test_sessions_that_wait_for_a_lost_standby_end_after_their_gateway_has_left_them` in `tests/test_spool_replication.py`.
