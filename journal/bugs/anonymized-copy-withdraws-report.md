# An anonymised copy withdrew the real patient's report

**Found by.** An independent tester of the clients (a model).

**Symptom.** A de-identified copy that retained its UIDs superseded the original, whose undelivered report was lost.

**Cause.** Only the rule for new UIDs read Patient Identity Removed.

**Fix.** An anonymised image, accepted or refused, neither supersedes nor holds the request of an identified patient.

0.2.0 never read the attribute, so neither its record nor its report's attributes say which kind a request is. The copy does not supersede such a
request, and holds its undelivered report. Keeping that report was rejected: a correction from one pseudonym to another would then deliver the wrong one.

**Corrected after a test.** An independent tester of the clients (a model) found that each equal resend of either image got a further report. Both requests
have one input, and `match_resend` saw two predecessors before the filter ran. The filter is now part of the match.

**Cost.** A report of an earlier release needs its image again, or a release, if a copy with retained UIDs arrives before its delivery.

**Test.** `test_anonymized_copy_with_retained_uids_keeps_the_report`, `test_equal_resends_of_an_image_and_its_anonymized_copy_get_no_second_report` and
`ResendRuleTest.AnonymizedCopyOnlyHoldsTheReportOfAnEarlierFormat`.
