# A stalled tombstone volume stopped all evaluation

**Found by.** An independent tester of the spool (a model).

**Symptom.** After any gateway's erasure, the gateway stayed ready and confirmed scans, but ended none.

**Cause.** The maintenance wrote the file on the one disk thread, which the dispatcher also needs.

**Fix.** The file has a thread of its own. Only a command, a note or a resend that depends on the file waits for it, until a write is 10 s old,
and then gets 503 or `A700`.

**Rejected.** Making the gateway unready. New scans do not depend on the file.

**Cost.** One thread.

**Test.** `test_stalled_tombstone_volume_stops_no_evaluation`.
