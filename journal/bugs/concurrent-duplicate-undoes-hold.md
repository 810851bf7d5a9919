# A concurrent duplicate undid the hold of a correction with new UIDs

**Found by.** An independent tester of the clients (a model).

**Symptom.** A duplicate of a misfiled image arrived together with its correction. Both patients got a report.

**Cause.** An image holds its copies in one transaction, and is accepted in a later one. The duplicate's acceptance released the hold, and only a new
request looked for concurrent copies.

**Fix.** The acceptance holds the same reports again, and an equal resend looks for concurrent copies too.

**Cost.** One more query for an equal resend. Both reports may be held.

**Test.** `ResendRuleTest.ConcurrentDuplicateDoesNotUndoTheHoldOfACorrectionWithNewUids`.
