# A late tombstone undid a confirmed resend

**Found by.** A reviewer of the journal (a model). It was a documented limit.

**Symptom.** After a restore, only a stopped gateway had a tombstone. Another gateway confirmed a resend as the restored request's duplicate.
The first one's start then cancelled or erased it, without an alert.

**Cause.** A tombstone did not say when its command had run, nor a request when it was last confirmed.

**Fix.** Both do. If the resend is later, the request stays and its report is held as `cancelled_image`, as if the tombstone had been known and
the resend had become a new request. An erasure that would have refused the resend still erases it.

**Rejected.** A new request for each resend during a restore. It misses a restore that nothing recognises, and an idempotency key would get a
second id.

**Cost.** An erased request without a Patient ID keeps its id if its client has submitted it again in that time. A tombstone of release 0.3.0
has no time, and stays final.

**Test.** `LateTombstoneUndoesNoResendThatWasConfirmedAfterItsCommand`. `test_late_tombstone_undoes_only_a_resend_that_it_would_have_refused`
replaces a test that demanded the loss.
