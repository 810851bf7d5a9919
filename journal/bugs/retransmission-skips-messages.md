# An overflow during a resumption skipped messages

**Found by** an independent reviewer of the [resumption](../session-resumption.md) (a model), by reading, before its release.

**Symptom.** Scans and jobs would stall until the session's timeout for progress.

**Cause.** The retransmission buffer was checked when the control connection was replaced. It could overflow before a data connection arrived, which then started after the dropped messages.

**Fix.** Each connection checks its stream again, and a gap ends the session.

**Test.** `RetransmissionBufferTest.OverflowBeforeAStreamHasItsNewConnectionFailsItsRetransmission`.
