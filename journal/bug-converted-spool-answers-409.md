# A gateway of 0.2.0 answers 409 once its spool is converted

**Found by.** An independent tester of the operator's tools (a model), in two runs with a control.

**Symptom.** After the first gateway of a PostgreSQL spool is upgraded, a gateway of 0.2.0 answers valid uploads with 409. That status
means an idempotency conflict, so a sender may not retry. C-STORE gets `A700`.

**Cause.** Presumably 0.2.0 reports the unknown format as a failed precondition.

**Open.** No fix was attempted. The released program gives the answer, so a fix must refuse the conversion while such a gateway runs.

**Test.** None.
