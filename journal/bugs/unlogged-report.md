# A report in the PACS had no entry in the access log

**Found by.** An independent tester of the promises (a model), as a lead.

**Symptom.** Some reports that the PACS had stored lacked `deliver_report`.

**Cause.** That entry follows the PACS's response, which a timeout, a shutdown or a crash loses. If the report was then withdrawn, no
retry wrote one.

**Fix.** The entry `send_report` precedes each transmission. The promise check requires it for every report in the PACS.

**Cost.** One more line for each attempt.

**Test.** `test_access_log.py`: `test_report_whose_response_a_crash_loses_has_an_entry`.
