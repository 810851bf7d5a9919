# A repeated cancellation of 0.2.0 failed a request that had succeeded

**Found by.** An independent tester of the operator's tools (a model), with `previous_cancellation_fails_succeeded_request`.

**Symptom.** As in [the earlier bug](repeated-cancellation-fails-result.md), with a cancellation from before the upgrade.

**Cause.** An entry without `ended_count` counted as one whose requests were all pending.

**Fix.** Every new `cancel` entry has that field. One without it only deletes the reports, and its requests are evaluated again.

**Still open, and why no fix exists.** A request that such a cancellation had failed now succeeds, without a report, as after a restore under 0.2.0.
The backup and the log are the same in both histories, so one of the two outcomes must change. A confirmed result is the one to keep.

**Test.** `test_repeated_cancellation_changes_no_outcome[1]`. Its case `0` is the expected failure.
