# Other gateways delivered the reports of a moved snapshot

**Found by.** An independent tester of the spool's fixes (a model).

**Symptom.** A recent snapshot of a gateway's volume was restored without `spool mark-restored`, and moved into a database in use. Its other gateways
sent reports that later corrections had withdrawn.

**Cause.** Only [the moved gateway's next start](snapshot-before-command.md) checked the witnesses.

**Fix.** `spool move` connects to every pair as its gateway, and checks the witnesses before it copies anything. It sends none. If it or an earlier
step has recorded the restore, the gateway's start does not declare it again. That start still checks after a move that reached no server.

| Option | Why not |
|---|---|
| The moved reports wait for that gateway's start | It may never start again, as when a move retires it |
| The running gateways check | A server returns the witnesses once per connection, for privacy |

An independent tester (a model) showed with `moved_snapshot_with_hold_ignores_witness` that this start ignored the witnesses if the snapshot was from within
an earlier restore. The moved spool's last timeline is now checked whether or not new reports are held. That is the case `True` of the second test below.

**Cost.** A move waits up to 5 s for the servers, and warns if they do not answer. A server can tell its connection from a gateway's start.
An independent privacy review (a model) agreed, provided that the time of the disconnection does not depend on the witnesses. It no longer does.

**Test.** `test_other_gateway_delivers_no_withdrawn_report_of_a_moved_snapshot`. `test_witness_recognises_a_snapshot_of_a_running_gateway_after_its_move`
now pauses the servers during the move, so that it still tests the start.
