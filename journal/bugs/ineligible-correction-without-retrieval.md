# Without C-GET, an ineligible correction changed nothing

**Found by.** An independent tester of the operator's tools (a model), with `ineligible_correction_keeps_report`.

**Symptom.** An image was corrected to a knee in the PACS and at the gateway, and its STAT result stayed without an alert.

**Cause.** A changed attribute only caused a retrieval, and no file counted as no conflict.

**Fix.** An excluded body part in the answer retracts the result. So does an answer that differs from the request and agrees with an ineligible correction. If the answer shows
neither version, the alert is `copy_orphaned`.

**Cost.** An ineligible correction that the PACS never gets needs an acknowledgement then.

**Test.** `test_body_part_that_only_the_pacs_corrects_is_retracted_without_a_retrieval` and `test_ineligible_correction_that_the_pacs_cannot_show_raises_an_alert`.

**Corrected after a test.** An independent tester of these fixes (a model) showed that a local body part beside a coded region retracted a right result
(`local_body_part_retracts_right_result`). Only a known other body part counts now. A checker of recorded histories (a model) showed that a merge skipped this comparison.
`tests/test_report_rechecks.py` has a test for each.
