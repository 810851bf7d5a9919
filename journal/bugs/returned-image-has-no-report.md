# A right report was lost, and nothing replaced it

**Found by.** An independent tester of the connectors (a model), with `reimported_study_gets_no_report`, and a model's reading of the manual.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A study was deleted with its reports, and its image sent again. It got `0000`, no report and no alert | A delivered request served every equal resend, and no recheck looked for the report of a present image | After a resend or an absence, the recheck looks for it, and raises `report_missing` | `test_reimported_study_gets_a_new_report`, `test_resend_of_an_image_whose_report_the_pacs_has_lost_is_alerted_until_it_has_one` |
| A briefly absent image lost its report for good | The first absence sent the note | It raises the alert. The note follows after 5 minutes, or `recheck_interval_s` if that is less. An erasure's last recheck does not wait | `test_briefly_absent_image_keeps_its_report` |
| An image that returned after its note needed a person | The spool has no pixels | With either alert, the gateway retrieves the image and submits it like a resend | `test_image_that_returns_after_its_retraction_gets_a_new_report` |

**Rejected.** Letting a resend supersede a request that a recheck has found orphaned: rechecks are daily, so most re-imports are never seen, and a late duplicate of a
moved study would get a report that waits for ever. Rebuilding the report from the stored result: its attributes and preview are erased at the delivery.

The first version resubmitted for every missing report. That is a resend for the image's other models, so with a PACS that returns no report they would have replaced each other's reports
without end. A tester showed that with one model and a PACS that forwards its studies (`renamed_report_is_sent_repeatedly`). A request that supersedes another now gets only the alert.

**Replaced tests.** Three tests with the default schedule expected the note in the first recheck. They now expect the alert there, with the same instances and no note. They then
restart with a short interval and make their former assertions.

**Cost.** A wrong report stays 5 to 10 minutes longer. A duplicate after a delivery costs a recheck, and gets a second report in a PACS that changes reports' UIDs. The schedule has
a further sweep, so the first start rechecks every request.

**What stays open.** A correction after the result's expiry raises no alert (`test_correction_after_the_expiry_is_alerted`). A query needs the image's UIDs, and keeping them
would undo the retention that a site has set; `result_retention_hours` already gives that horizon. No search of the PACS for the gateway's own reports was built.
