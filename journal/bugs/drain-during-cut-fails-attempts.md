# A follower's drain during a short cut failed accepted attempts

**Found by** an independent reviewer of the [resumption](../session-resumption.md) (a model), by reading.

**Symptom.** A follower got SIGTERM during a cut of 2.5 s. Its accepted attempts failed, although no fault outlasted `session_timeout_s`.

**Cause.** A drain destroyed the connector, so that no further session could start. The connector also takes resumptions and data connections, so the leader's new connections were dropped.

**Fix.** A draining connector stays, dials no session and refuses each handshake.

**Cost.** None.

**Test.** `ResumptionTest.FollowersDrainDuringAShortCutFailsNoAcceptedAttempt`, which was an expected failure.
