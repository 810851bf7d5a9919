# A pair that lost both disks lost its ledger

**Found by.** A review of the documents' stated limits (by a model).

**Symptom.** The records since the last export were gone from both operators' ledgers, so the audit passed without them.

**Cause.** Only the pair's two servers held them.

**Fix.** Every 5 s, a server runs the session's catch-up between its ledger and a copy on the next server of its operator, `ledger.sqlite.NAME.copy`. The catch-up goes both ways, so an empty disk gets its records back, and exports and audits are unchanged.
A process starts its rounds after its first session's catch-up, so that after the loss of one disk only the partner sends the records. If a round restores any, the server drains its session, and the next one gives them to the partner.

**What failed.** The first form ended that session at once, which failed accepted attempts (found by the recorded promise check, run by a model). It also took the server's name from the request instead of the certificate (found by an independent reviewer, a model).
And it asked only the next server, so a pair that was added meanwhile hid the copy (`added_pair_hides_ledger_copy`, by an independent tester, a model). Each process now also has one round with every other server of its operator that has a copy.

| Rejected | Why |
|---|---|
| Append the records to the holder's own ledger | Its partner and its holder would copy them on, until every server had the whole fleet's |
| A third synchronous copy | Every scan would wait for another pair, and one surviving pair must serve |
| A daily export timer | It leaves a day |

**Left.** A former holder keeps its copy. [A later fix](ledger-has-no-copy-in-an-outage.md) covers an outage of the next server, and the export of a copy.

**Limit.** A record of which every copy is lost: those of the last 5 s, or of a pair that reaches no other. `seed_uses` is copied to no server. No bundle is reused, since none outlives its session.

**Cost.** Twice the ledger's disk space. One connection per server in 5 s, and one sync at the holder if there are new records.

**Test.** `test_a_pair_that_loses_both_ledgers_gets_them_back_without_a_failed_attempt`, and `AServerExchangesOnlyTheLedgerCopyOfItsCertificatesName`.
