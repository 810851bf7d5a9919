# An HL7 message lowered a STAT study to routine

**Found by.** Independent testers of the connectors and of the record of requests (models), and a review of the documented limits.

**Symptom.** A message stated `R` for a STAT study:

- after a temporary refusal of a correction (`temporary_refusal_lowers_stat`), or while the receiver refused the correction (`undelivered_correction_ends_stat`);
- in a retry under another configuration (`retry_lowers_own_sent_priority`);
- after the loss of the spool (`empty_spool_lowers_priority`), an undeclared snapshot, a truncated listing, an expiry or an erasure;
- for a failed scan, and for any negative one whose order a physician had made STAT.

A failed query for another image also withheld a STAT message (`failed_query_withholds_other_stat`), and a study of 300 images took 29,633 queries without finishing.

**Cause.** A stated routine claims knowledge of every result and of the order.

**Fix.** [A message can only raise a priority](../study-priority.md), and queries only its own image. A retry keeps the priority of its earlier attempts.

**Cost.** Only a person lowers a priority.

**Test.** `tests/test_hl7_priority.py`, `tests/test_hl7_histories.py`, and `MessageRepeatsOnlyAnAcknowledgedPriorityOfItsOrder`. The undeclared snapshot and the truncated listing have no test of their own:
no code reads the restore's time or a listing any more.
