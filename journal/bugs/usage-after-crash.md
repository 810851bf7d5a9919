# Usage counts are low after both servers of a pair crash

**Found by** an independent tester of the promises (a model): 54 requests and 52 attempts were counted for 63 results of one model, in a
run that killed both servers of its only pair twice.

**Cause.** A server wrote its counts 1 s after the first unwritten one, and the clients were runs of `twinfer infer`, which had exited and
could not send theirs again. The write also shared a thread with the model store, so reading or checking a share delayed it beyond the documented second.
No count is confirmed to anybody, and no result was affected.

| Both servers are killed after `infer` returns 6 results, s | 0 | 0.2 | 0.5 |
|---|---|---|---|
| Counted before, two runs each | 0 | 0 | 6 |
| Counted now | 0 | 6 | 6 |

**Fix.** The counts have their own thread, and are written after 0.1 s. [The manual](../../docs/guides/operations/usage.md) states what a crash still loses.

| Rejected option | Why |
|---|---|
| Send the output share only after its count is durable | Every scan would wait for one more sync, and a stalled disk would withhold finished results. `requests` would still be lost, since the client counts after the result |
| No delay | A client could keep the disk syncing beside the ledger |
| Count the ledger's records | They name no hospital, and include attempts without an output |

**Test.** `UsageRecorderTest.ACountIsDurableAfterATenthOfASecond`.
