# `attempts` lacked the last 0.1 s after a crash of both servers

**Found by** an independent tester of the promises (a model). [The first fix](usage-after-crash.md) only shortened that time.

**Cause.** A server sent its output share, and wrote the count 0.1 s later.

**Fix.** The share leaves after the count's sync. The scans of a batch, and all that finish during a write, share one. A result thus implies a durable count at both servers, and a crash between the sync and the send counts
like a share that was lost in the socket. A drain waits for these shares.

After a failed write, or after 1 s, the share leaves as before, and the count follows. Failing the attempt instead would bill it: a counter only grows, and the stalled write may still succeed. A count is then lost only if both servers' usage
files stall and both crash. The ledger, whose records precede every scan, still has that attempt.

**Limit.** A pair that loses both disks also loses the counts of the last second, before its neighbours have copied them. The recorded promise check has seen that. Only a third synchronous copy would move this limit, and one surviving pair must serve.

**Rejected.** Counting at the acceptance hides the sync behind the scan, and bills the attempts that fail.

**Cost.** One sync per batch on the scan's path.

**Test.** `AnAttemptCountsAfterAnImmediateCrashOfBothServers`, which was an expected failure, `UsageIsExactUnderRandomFaults` and `AStalledWriteDelaysAnOutputByOneSecond`.
