# An idle connection blocked a receiver that serves one at a time

**Found by.** An independent tester of the HL7 fixes (a model), with `idle_connection_blocks_serial_receiver`. The [wait for late refusals](late-hl7-refusal-is-ignored.md) had caused it.

**Symptom.** With two gateways and a receiver that answers `CA`, one STAT message in nine waited up to 25 s, and a corrected image could end with its former scores.

**Cause.** An idle connection stayed open for 10 s, so the other gateway's attempt timed out. A reset does not remove bytes that the receiver's kernel has, so the receiver later read the aborted message.
Steady traffic on one connection could do the same.

**Fix.** No connection starts a message after 2 s, which is checked directly before each message. A message that follows a timeout therefore uses a connection that is behind the aborted one in the receiver's queue, and
neither a retraction nor another gateway starves. An idle connection is half-closed if it [may block the receiver](half-close-loses-hl7-refusal.md). A worker closes its connection before it connects to the PACS.

The first fix had checked the age only after a message. A tester of the spool (a model) showed that a gateway without the PACS then kept an idle connection: it delayed the other gateway's STAT message by 31 s
(`gateway_without_pacs_blocks_serial_receiver`), and later sent a correction ahead of the aborted original (`idle_connection_reorders_correction`).

**Rejected.** Waiting only for a receiver that has answered twice before: one that reports only errors would lose its first. Connecting only for the write: an outage of the receiver would count as a refusal of each message.

**Cost.** A new connection and association for queries every 2 s, and a connection without data before each new association.

**Test.** `test_backlog_occupies_no_connection_for_long`, `tests/test_hl7_connections.py`, and the late refusal "while idle".
