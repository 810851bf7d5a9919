# A diverged standby could count after its restart, or with one host in the URL

**Found by** an independent tester of the operator's tools (a model), as what [the first fix](diverged-standby.md) had not ruled out. No trial had lost a scan.

**Symptom.** After the restore of a primary's volume, a restarted former standby could replay the primary's records over its own pages, and pass the gateway's check.
With one host in the URL, nothing was checked, so a WAL archiver counted too.

**Cause.** The restored primary stayed on the standby's timeline, and the gateway trusted an acknowledgement that it could not verify.

**Fix.** The restore's steps start a new timeline with `recovery.signal`, so PostgreSQL itself refuses a standby that is past the fork. If the primary waits for a standby
and the URL has one host, a gateway confirms nothing, and its error says to list every server.

| Rejected | Why |
|---|---|
| Promote the restored server with `standby.signal` | If it once was a standby, its `primary_conninfo` could stream from a former server |
| Only raise the alert for one host | The scans would still be confirmed |
| Recognise a standby from before the restore | An unprivileged role sees neither its age nor its pages |

**Still open.** If the operator omits both the new timeline and the rebuild, only the first fix's check remains. The same holds for a backup from before a promotion, whose
new timeline can have the former standby's number.

**Cost.** A URL with one floating address for a replicated database needs the standbys' addresses too.

**Test.** `test_former_standby_cannot_follow_a_primary_that_is_restored_as_documented` and `test_gateway_confirms_nothing_if_the_url_names_no_synchronous_standby`.
The second replaces `test_wal_archiver_raises_the_alert_if_the_url_names_no_standby`, which demanded only the alert.
