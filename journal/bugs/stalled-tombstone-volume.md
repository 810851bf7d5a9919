# A stalled tombstone volume stopped all evaluation

**Found by.** An independent tester of the spool (a model).

**Symptom.** After any gateway's erasure, the gateway stayed ready and confirmed scans, but ended none.

**Cause.** The maintenance wrote the file on the one disk thread, which the dispatcher also needs.

**Fix.** The file has a thread of its own. Only a command, a note or a resend that depends on the file waits for it, until a write is 10 s old,
and then gets 503 or `A700`.

New scans do not depend on that file, but the [request log](../request-log.md) shares its volume. So a stall of the whole volume makes the gateway unready, and refuses scans.

**Cost.** One thread.

**Test.** `test_stalled_tombstone_volume_stops_no_evaluation` stalls only the tombstone file, and `test_gateway_confirms_no_scan_while_its_request_log_cannot_be_written` only the log.
`test_stall_of_the_tombstone_file_and_the_request_log_stops_no_confirmed_scan` stalls both, as an independent reviewer (a model) demanded. The tester's script gets no confirmed scan during
the stall. A copy confirms 20 scans first and keeps them pending until the stall: all end, and the gateway is unready throughout.
