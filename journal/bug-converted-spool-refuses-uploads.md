# A gateway of 0.2.0 answers 409 once its shared spool is converted

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** After the first gateway of a PostgreSQL spool is upgraded, a gateway of 0.2.0 answers valid uploads with 409 instead of 503.
An HTTP sender may take that for an idempotency conflict, and not retry. C-STORE gets `A700`. No scan is confirmed.

**Cause.** Presumably 0.2.0 reports the newer format as a failed precondition. That is not confirmed in its code.

**Still open.** No fix was attempted. The released binary cannot change, so the upgrade steps now stop all gateways of the spool first.
Left to try: refuse the conversion while a gateway of 0.2.0 is connected.

**Test.** `test_previous_release_refuses_uploads_to_a_converted_spool_as_retryable`, an expected failure.
