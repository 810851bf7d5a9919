# A recent snapshot passed for a restart, and a long outage passes for a snapshot

**Found by.** A reader of the code and the journal (a model).

**Symptom.** Without `spool mark-restored`, a restored snapshot of the whole volume that was younger than `max_spool_downtime_s`
sent withdrawn reports. After a longer outage, every undelivered report waits for a person.

**Cause.** A snapshot that is restored after a time has the same bytes, inodes and clock as a crash followed by an outage of
that length. So no rule over the gateway's own state can treat them differently.

**Fix** (since [replaced by tombstones](../gateway-decisions.md)). The servers keep an encrypted witness of the gateway's last commit. A running
gateway commits every second, so the witness need not follow the corrections: any later commit shows that the spool is old. At a
start, reports wait until every pair has answered or failed, for at most 5 s. A later answer still holds what has not left.

| Option | Why not |
|---|---|
| Hold at every start | Each crash or reboot would need a person, who would release the reports unread |
| A witness before each confirmation | It tells the operators when corrections happen, and makes acceptance depend on a pair |
| The event count as the witness | It misses a correction in the last second before the gateway stops |
| The time at which a server last saw the gateway | It needs a tolerance, and takes a stalled disk for a restore |
| Wait for a witness without a limit | A restart during the servers' outage would stop all reports, and that outage leaves no witness anyway |
| Ask only the pairs that the gateway happens to use | The previous process used another random subset |

An independent privacy review (a model) agreed that the design tells an operator nothing new, and found two faults in the first code. The
gateway answered every witness of a server, which gave that server an echo for timing and an encryption oracle. It also sealed once per
channel under the key of the patients' rows. It now answers once per connection, and seals once a second and once per connection, under a derived key.

**Still open.** No witness exists if the gateway reached no server between the snapshot and its stop, if that was under a second, or
if those servers have restarted since. For the same reason a witness that matches cannot end the hold after a long outage: a gateway
that ran without servers after the snapshot, and took a correction, leaves exactly the same evidence. Releasing would trade a delay
for a wrong patient's report.

An independent tester (a model) broke the first version, which kept one witness per certificate. Another gateway's witness was not
returned, and a move, a recovery or a shared certificate replaced the evidence. Clones and a rebuilt state row raised false alarms. Now
a server keeps one witness per connection, and returns all of the hospital's. Each recognised restore starts a new *timeline*, to which no
earlier witness applies, and a witness also names the timeline that a recovery has replaced. Naming the predecessor
of every timeline made an original count as restored once its copy had run further. A rebuilt or recovered state counts its commits from the
time in microseconds, which exceeds every earlier count.

A snapshot that a move or a recognised restore directly follows [was missed too](snapshot-before-command.md).

**Cost.** Client protocol 9. One message of 73 bytes per second and server, and up to 256 of them per new connection. Each start
connects to every pair, and delays reports by a handshake, or by 5 s if a server hangs or none answers. Of two clones of a disk, the
one with fewer commits counts as restored once. So can a database whose clock steps back just
after a gateway's start.

**Tests.** `test_recent_snapshot_of_the_volume_sends_no_withdrawn_report`, the case `witness` of
`test_restored_spool_holds_a_report_that_a_correction_had_withdrawn`, and `RestoreWitnessTest`. Also
`test_witness_recognises_a_snapshot_from_before_a_command` and `test_gateway_recognises_a_snapshot_by_the_witness_of_another_one`. The tests of the other evidence
now restart the servers, so that the witness cannot pass them. The open cases are the two expected failures in
`tests/test_spool_disk.py`.
