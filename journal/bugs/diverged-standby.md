# A restored primary's former standby counted as its standby

**Found by.** An independent tester of the operator's tools (a model), with `restored_primary_trusts_diverged_standby`.

**Symptom.** The primary's volume was restored by the documented steps, which did not mention the standby. Scans were confirmed without an
alert, and got 404 after the standby's promotion.

**Cause.** The standby's log is ahead of the restored primary's, on the same timeline. So it acknowledges every position at once, although it has other
records there. The gateway also compared only positions.

**Fix.** After each new connection, a standby counts only once it has *replayed* a commit from the present transaction's time, and its position
is not above the primary's. Until then nothing is confirmed, and the error says to rebuild the standby. So do the steps.

| Option | Why not |
|---|---|
| Only the upper bound of the position | The refused commits still advance the primary, until it passes the standby's position |
| Only the time of the last replayed commit | A restored machine's clock may be in the past too |
| Wait for the replay of every commit | A query on the standby can delay the replay by 30 s |

A first version also asked the standby after a transaction without a write, such as an opening's new check for gateways of 0.2.0. A restarted
standby reports no current position while its primary is idle, so the gateway did not start. A rerun of `wal_archiver_counts_as_standby` showed that.
Such a transaction is no longer verified: every operation on a shared spool writes. `test_gateway_starts_on_an_idle_database_whose_standby_has_restarted` covers it.

It also waited for the replay whenever a second replication client appeared. An independent tester (a model) showed with `standby_query_stops_gateway`
that a base backup during a long query on the standby then stopped the gateway. A standby process is now verified once per connection to the primary:
`test_second_replication_client_needs_no_replay_by_a_verified_standby`.

**Cost.** One more pipelined statement per transaction, which shows whether it has a commit record. After a reconnection the gateway is
unready until the standby's replay has caught up, so `recovery_min_apply_delay` cannot be used. With one host in the URL, nothing can be checked.

A reviewer (a model) noted that the first two weaknesses can coincide. So the replayed commit must also not be later than the primary's clock. No test
sets that clock back.

**Not ruled out.** If the backup is from the standby's present WAL segment, a restart of the standby can make it replay the primary's records over its
own pages. It then counts. In four runs of `restarted_diverged_standby_is_trusted`, its promotion lost no scan.

**Tests.** `test_restored_primary_confirms_no_scan_until_its_standby_is_rebuilt` and `test_standby_counts_only_after_it_has_replayed_a_commit`.
