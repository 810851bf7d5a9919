# Usage counts were lost with disks, and in a crash of a pair

**Found by** an independent tester of the promises (a model), with `usage_is_lost_with_successive_disks`. The [last promise check](../promise-check-0-3.md) had seen the low counts.

**Symptom.** After both servers of a pair had restarted on empty disks, 15 s apart, `usage` lacked that pair's attempts, and the requests of `infer` runs that had exited.

**Cause.** No server copied a counter, and no client learned whether one was stored.

**Fix.** Each server copies the changed counters of its partner, and of a group of three to five servers of its operator, every second. Copies are passed on, so an empty disk
refills. The cursor is a position in a log in memory. After a restart of either side, the pages have all rows again, the newest first, so the file's format is unchanged.
A copy keeps its vendor, which a new disk cannot know for earlier days. At its exit, `infer` sends its counters to all connected servers, and waits up to 3 s for two to sync them.

| Rejected | Why |
|---|---|
| Copy from a random server in the model store's rounds | Each file would hold all 64 pairs' counters, and `usage` would read them 128 times |
| Only the operator's servers | A single pair has none |
| Confirm each count before the result | [Every scan would wait](usage-after-crash.md) for a sync |

**Still open.** A crash of both servers loses the `attempts` of the last 0.1 s, and the last `requests` of an `infer` that is killed with them. A single pair that loses both disks at
once keeps only what the gateways' spools and the archive have.

**Cost.** `infer` exits about 0.1 s later. A usage file has the rows of three to five pairs, and each server keeps up to four more connections. Removing a pair shifts the groups, which spreads old rows further.

**Test.** `UsageIsExactAfterSuccessiveDiskLosses` and `AFlushedCountIsOnTheDisks` in `tests/simulation/usage_test.cc`. `test_usage_survives_the_loss_of_one_disk_after_another` and
`test_the_counts_of_infer_are_durable_at_its_exit` in `tests/test_usage.py`. The last fails without the fix only if its kill takes under 0.1 s.
