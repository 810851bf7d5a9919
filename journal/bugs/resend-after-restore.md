# A resend after a restore was judged by an outdated history

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** The resend of a reverted correction got no report, so the wrong patient's stayed the last. The resend of a twice
corrected image left the wrong patient's report among those that one call releases.

**Cause.** The first equalled a request that the backup shows as delivered. The second counted as another scan, since the
version in between was lost.

**Fix.** A report that was delivered before a restore makes no resend equal. Any other image of an instance turns that
instance's `restored_spool` holds into `possible_correction`.

**Cost.** After a restore, the resend of an image that was reported before the backup gets a second report, which names the
first. No report can name one that only the lost part knew.

**Test.** `test_restored_spool_allows_for_the_deliveries_and_corrections_after_its_backup`.
