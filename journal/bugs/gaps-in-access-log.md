# The access log had gaps

**Found by.** Independent testers of the spool, the promises and the clients (models).

**Symptom.** No entry recorded a replayed result, a denied overlay, a listing of reports, or a report whose overlay had failed.
After a short write, the next entry continued the partial line.

**Cause.** Those paths wrote none, and the writer assumed that the file ends with a line.

**Fix.** Each writes one. A report's entry follows its own response. An entry starts a new line if the file needs one.

**Test.** `test_patient_identity.py`: `test_replayed_result_is_logged_as_read`,
`test_overlay_is_denied_for_equal_pixels_of_another_patient` and `test_access_entry_does_not_continue_a_partial_line`.
