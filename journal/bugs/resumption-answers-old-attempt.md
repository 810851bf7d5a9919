# A resumed session answered an attempt of a deleted version

**Found by** an independent reviewer of the [resumption](../session-resumption.md) (a model), before its release.

**Symptom.** Three requests got results 19 s after a forced retirement of their version was confirmed. Scans of a hospital that had been excluded meanwhile were evaluated too.

**Cause.** The timeout failed only accepted attempts. One that was announced or proposed when the cut began was accepted after the resumption, on the checks of its arrival.

**Fix.** A timeout refuses these attempts, as the session's end did, and overwrites their shares. A first fix failed them only at their acceptance, which left a client that could not reach the other server without the cause.

**Test.** `ResumptionTest.LongCutAtAnyTimeEndsEachAttemptAndKeepsTheSession` and `ScanOfARefusedAttemptDoesNotDependOnItsShares`.
