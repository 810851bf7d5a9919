# A failed erasure hid the delivered reports

**Found by.** An independent tester of the spool (a model).

**Symptom.** The standby stalled during the commit. The command failed but took effect, and its repetition found nothing. No output named the
misfiled report in the PACS.

**Cause.** Only a success listed the matches, and rechecked them.

**Fix.** An error has both too. `twinfer requests erase` also searches first, and prints that result if it gets no response.

**Rejected.** Keeping the reports' UIDs in the tombstone, which an erasure must not. Rechecking before the deletion, since a slow PACS would
delay the erasure, and the response can still be lost.

**Cost.** The command adds a `find` to the access log. A client of the API must search first by itself.

**Test.** `test_error_of_an_erasure_lists_its_matches`, `test_erasure_that_loses_its_response_lists_the_delivered_reports`.
`test_log_names_who_submitted_read_cancelled_and_erased` now expects the further entries.
