# A failed catch-up did not say whose ledger is damaged

**Found by** a developer (a model), who reproduced an earlier lead on real processes.

**Symptom.** One server had a zeroed page of old records, and served until its partner returned with an empty ledger. The pair then got no session, which
is right: both servers were unready, and `status --min-serving-pairs 1` failed. But the reason named only the ledger's path, which both servers usually share, and a damaged
follower's error appeared in the leader's row.

**Cause.** The catch-up passed on SQLite's error unchanged.

**Fix.** The error names the server, and the runbook has the repair.

**Rejected.** Marking the ledger as damaged until a restart, [as an append does](damaged-ledger-stays-ready.md). The partner's backup may hold the
damaged records, and restoring it then repairs the pair with a complete audit trail.

**Cost.** None.

**Test.** `FailedCatchUpNamesTheServerWhoseLedgerIsDamaged`.
