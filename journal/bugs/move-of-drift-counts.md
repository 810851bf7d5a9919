# `spool move` never ended with many drift counts, or dropped them

**Found by** an independent tester of the operator's tools (a model), with `move_of_drift_counts_never_ends` and `move_drops_drift_counts`.

**Symptom.** With 6,144 groups and a database 1 ms away, every move failed beside a running gateway. Two spools with one key left 3 of their 10 scans in the statistics.

**Cause.** All documents were copied in one exclusive transaction, with a round trip each, and the other gateway [ended it](restored-backlog-prevents-start.md).
A document whose key the target had was skipped, and equal spool keys give equal document keys.

**Fix.** Documents are copied in pipelined batches of 256, and requests in batches of at most 32 MiB. A moved group's key has the id of its spool, and a read adds the groups
of one key. A damaged document now gives an error exit, like a damaged request.

| Rejected | Why |
|---|---|
| Add the counts to the target's | A repeated move would count them twice |
| The move's id in the key | A moved backup or clone would count its whole common history twice |

**Still open.** Two clones of one spool that both counted the same device on one day keep the first one's counts. The tombstones still move in one transaction.

**Cost.** One more round trip in the source for each batch of requests.

**Test.** `StatisticsStoreTest.MovesAddTheCountsOfSpoolsWithOneKeyOnce`, and `test_new_connection_ends_no_long_transaction_that_makes_progress`.
