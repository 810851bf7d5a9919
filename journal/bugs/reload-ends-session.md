# A reload soon after a dealer's restart ended the session

**Found by** an independent tester of the core (a model). It was a regression of the fix for [a revoked dealer's bundles](revoked-dealer-bundles.md).

**Symptom.** At 20 scans/s, 4 of 12 reloads of a follower with unchanged files ended its session, and 14 accepted attempts failed.

**Cause.** The follower dropped the halves from the closed connection at once, and took a proposal that was already in flight for a protocol violation.

**Fix.** It tells the leader at once, and keeps each half for `partner_silence_timeout_s`.

**Rejected.** Dropping nothing for an unchanged file would still end sessions at a real revocation.

**Cost.** A deviating leader can use a revoked dealer's pooled bundles for another 0.5 s, as if the reload had come that much later. A proposal that
arrives even later still ends the session.

**Test.** `SessionTest.ReloadThatCrossesAProposalKeepsTheSession`.
