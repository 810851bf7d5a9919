# A repeated V2 request lost the site's findings

**Found by.** An independent tester of the spool (a model).

**Symptom.** With only a site's thresholds, the resend's response had no `findings`, or was 400 if it named that output.

**Cause.** The outputs were selected from the stored version without the request's thresholds.

**Fix.** The version comes from the function that builds every other view of a request.

**Cost.** None.

**Test.** `test_resend_has_the_findings_of_the_sites_thresholds`.
