# A paused gateway of an earlier release answered 409 on a converted spool

**Found by** a review of the known issues (by a model).

**Symptom.** A gateway that was paused while another converted their spool refused uploads with 409, which a sender does not repeat.

**Cause.** It reported the later format as a failed precondition of the upload.

**Fix.** Format 7 renames a column of the query with which earlier releases begin each transaction. They take its failure for an unavailable database, and answer 503. This release
answers 503 for a later format or another key, so the next one needs no such step.

**Cost.** On PostgreSQL, the start of an earlier release fails with the missing column instead of the format's number.

**Tests.** `SpoolFormatTest.GatewayOfAnotherReleaseFindsAConvertedSpoolUnavailable`, and `test_previous_release_refuses_uploads_to_a_converted_spool_as_retryable`, a former expected failure.
