# A cancellation that changed no row made the spool count as restored

**Found by.** An independent tester of the core (a model), with `cancel_race_holds_every_report`.

**Symptom.** An upload ended between a cancellation's search and its change, or two cancellations met. The SQLite spool then held every later report.

**Cause.** The cancellation took an event number, but wrote no row, so the state was not stored. The watermark still took the new count, and
the next transaction found that the spool lacked an event.

**Fix.** Taking an event number makes the transaction a write. That covers every caller.

**Cost.** One sync for such a cancellation.

**Test.** `SqliteSpoolTest.CancellationThatChangesNoRowIsNoRestore`.
