# A crash after a correction's commit lost its tombstone

**Found by.** An independent tester of the spool (a model).

**Symptom.** The repeated correction was confirmed as an equal resend. After a restore, a general release sent the replaced pixels' scores.

**Cause.** The tombstone was only in memory until a later transaction.

**Fix.** It [commits with the correction](../notes-as-tombstones.md), and a resend is confirmed only once its gateway's file has it.

**Cost.** With PostgreSQL, one query for each resend, and one in each second's maintenance.

**Test.** `NoteTest.RepeatedCorrectionIsConfirmedWithTheTombstoneOfACrashedGateway`.

**The script** paused the gateway at the message that supersedes the request, which no longer has the commit. A copy pauses it at each later message until one commits, and requires that it never
answers. That copy holds.
