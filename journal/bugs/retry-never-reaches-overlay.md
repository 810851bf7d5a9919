# A retry never reached the overlay

**Found by.** An independent tester of the clients (a model).

**Symptom.** A PACS that refuses duplicates with `0110`, or takes one instance per association, got no overlay.

**Cause.** Every retry began with the report.

**Fix.** The spool records that the PACS has the report. After a hold, both are sent again.

**Test.** `test_gateway_corrections.py`: `test_retry_sends_only_the_overlay_of_a_stored_report`.
