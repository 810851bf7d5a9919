# After the loss of one database server, the runbook left one copy of confirmed scans

**Found by** a reviewer of the manual's limits (a model).

**Symptom.** The steps for a lost server turned synchronous replication off, so a second loss took confirmed scans. With two standbys, a gateway confirmed nothing while
the first one in its URL answered queries but received no log.

**Cause.** The guide had two servers. Each new pooled connection asked the first standby again, and every failure replaces the pooled connections.

**Fix.** The guide has a primary and two standbys with `ANY 1`, and no step clears `synchronous_standby_names`. A gateway's connections share their choice of the standby.
Before a promotion, each standby streams from the other. That detaches both from the former primary, and the one that is not promoted then follows by itself.

**No fix** lets a single server both confirm a scan and survive its own loss. So with two servers, nothing commits until the lost one is replaced.

**Cost.** A third server. With two standbys attached, the primary's acknowledgement is ambiguous, so each transaction takes a round trip to a standby, over one more
connection. The loss of that standby fails the transactions of about 4 s.

**Test.** `test_two_standbys_keep_every_confirmed_scan_on_two_machines_through_successive_losses` in `tests/test_spool_replication.py`. It sets `primary_conninfo` in SQL,
not with the guide's `sed`.
