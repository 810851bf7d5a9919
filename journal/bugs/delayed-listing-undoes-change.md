# A command whose first listing was delayed undid a later change

**Found by** an independent tester of the core (a model), with `earlier_command_undoes_rollback`.

**Symptom.** An `activate` whose network stalled for 4 s replaced an activation that started later and was confirmed. Both exited with 0.

**Cause.** A command's [baseline](../lifecycle-register.md#what-the-first-version-missed) was its first listing, which already showed the later record.

**Fix.** Commands are ordered by the starts of their processes, with durations instead of dates. An accept says how long its command has run. Each server
keeps that start on its own monotonic clock, and a listing returns the ages. The record of a command that started later is no part of the baseline.
A start includes the accept's transit time, so the earliest report counts. The listing's own delay matters only if the two starts lie within it. The command then
asks up to twice more, and takes the middle of the last round trip.

| Rejected | Why |
|---|---|
| Fail if the listing ends long after the start | Any limit fails commands on a slow link or a busy machine, and leaves a window below it |
| Compare the record's sequence with the command's wall clock | It fails with the clocks' offset, and after one record from the future |
| The age of the record on the server | A copy that arrives late looks new |
| Yield whenever the order is ambiguous | Built first. A command 15 ms from the servers yielded to one that had ended just before its start, in all 30 cases of `ARetirementUndoesNoActivationOfAThirdVersion` |

The ages are in memory, so [a restart needs a rule of its own](restart-hides-later-command.md).

**Cost.** Up to 256 ages of 40 bytes per vendor in each listing.

**Test.** `ACommandWhoseListingIsDelayedUndoesNoLaterChange` and `ADelayedAnswerDoesNotMakeAnEarlierCommandALaterOne` in `tests/model_register_test.cc`.
