# An idle connection blocked a receiver that serves one at a time

**Found by.** An independent tester of the HL7 fixes (a model), with `idle_connection_blocks_serial_receiver`. The [wait for late refusals](late-hl7-refusal-is-ignored.md) had caused it.

**Symptom.** With two gateways and a receiver that answers `CA`, one STAT message in nine waited up to 25 s, and a corrected image could end with its former scores.

**Cause.** An idle connection stayed open for 10 s, so the other gateway's attempt timed out. A reset does not remove bytes that the receiver's kernel has, so the receiver later read the aborted message.
Steady traffic on one connection could do the same.

**Fix.** An idle connection closes its own direction at once, and only reads until the receiver answers or closes. No connection starts a message after 2 s. A message that follows a timeout therefore uses a
connection that is behind the aborted one in the receiver's queue, and neither a retraction nor another gateway starves.

**Rejected.** Waiting only for a receiver that has answered twice before: one that reports only errors would lose its first.

**Cost.** A new connection and association for queries every 2 s. A receiver that closes at the end of its input, and answers later, is not heard. One that never closes costs one wait of 10 s per worker.

**Test.** `test_backlog_occupies_no_connection_for_long`, and the late refusal "while idle".
