# The witness missed a snapshot next to a move or a recognised restore

**Found by.** An independent tester of the spool's fixes (a model).

**Symptom.** A snapshot was taken directly before `spool move` or `spool mark-restored`, and restored later without the mark. Or a
restored snapshot was moved before any start. Reports that corrections had withdrawn were sent.

**Cause.** The witnesses on the two sides of the command had another key or timeline.

**Fix.** The first opening after a gateway's run stores an *origin*: a keyed digest of the state that the run has left. Commands keep it,
and a start clears it. Each witness has a tag under its run's origin. A valid tag from another run shows that both have started from one state.
With SQLite the origin includes the certificate's name, so a clone with its own certificate is no such run.

A move also stores its source's witness key and commit count in the target, so the gateway's next start checks the source's witnesses.

An independent privacy review (a model) agreed that the tag tells an operator nothing new.

**Rejected.** Naming the parent timeline in the witness: it cannot cross a move's change of key, and took a clone for a restore.

**Cost.** A witness has 89 bytes instead of 73, and a start has one more commit. Of two copies under one certificate, the second to start
counts as restored.

**Tests.** `test_witness_recognises_a_snapshot_that_directly_precedes_a_command`,
`test_witness_recognises_a_snapshot_of_a_running_gateway_after_its_move`, and
`RestoreWitnessTest.OtherTimelineFromTheSameStateShowsARestoreOnceUnlessItIsAClone`.
