# An upgrade turned scores into "not scored"

**Found by.** An independent tester of the fixes (a model).

**Symptom.** 0.1.0 had scored a scan with a model without labels. After the upgrade, its report said that the image was not scored.

**Cause.** The report hid scores under placeholder labels. Only 0.1.0 accepted such a scan, and it sent those scores, under the
same UID. So the report was false, and could differ from a copy in the PACS.

**Fix.** The report has the scores, and a comment that the model has no labels. New scans for such a model still get `A700`.

**Test.** `ReportTest.KeepsTheScoresUnderPlaceholderLabelsAndHasAComment`, which replaces `HasNoScoresUnderPlaceholderLabels`: that test
asserted the bug. On a stored spool, `test_report_of_0_1_0_for_a_model_without_labels_has_its_scores`.
