# An erasure dropped a retraction, and its recheck confirmed wrong results

**Found by.** An independent tester of the HL7 fixes (a model). An independent tester of the connectors (a model), with `erasure_confirms_wrong_report`, for the recheck.

**Symptom.** Erasing the wrong patient directly after a correction left the result in the RIS for good. The erasure's recheck saw no excluded view, note or other pixels.

**Cause.** The retraction needs the identifiers that the erasure deletes, and the recheck followed the deletion, without the request's version and notes.

**Fix.** An erasure first rechecks the requests with a sent message, and waits up to 10 s for their retractions. Its transaction fails with 503 while one is queued, until the
receiver acknowledges it or an administrator drops it. The search keeps what the later recheck needs.

**Rejected.** Keeping the retraction beyond the erasure: a confirmed erasure would leave a Patient ID in the spool, and send it later.

**Cost.** Such an erasure waits for the PACS and the receiver, for up to 10 s each, and needs a drop if the receiver is down. If the PACS does not answer, the request is erased and
listed as unchecked.

**Test.** `test_erasure_keeps_a_request_until_its_retraction_is_acknowledged`, `test_erasure_first_retracts_a_result_whose_correction_has_no_message_yet` and
`test_erasure_compares_the_view_and_the_notes`.
