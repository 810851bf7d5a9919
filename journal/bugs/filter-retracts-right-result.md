# The site's filter retracted a right result

**Found by.** Two independent testers of the retractions' fixes (models). It was a regression of [one of them](former-order-is-unnoticed.md).

**How it showed.** The site accepts only PA views. The PACS moved a study within its patient and order, and corrected the view to AP, which the model accepts. The right STAT result was retracted, and none followed.

**Cause.** The spool stored any refused correction's content as excluded, also if only the site's filter had refused it.

**What failed.** 9f7d24b8 asked the PACS for the moved image. That left the retraction without C-GET, and without an accession number.

**Fix.** The intake also checks a refused correction without the site's filter, and the spool stores only the model's own exclusion. The move still raises `copy_orphaned`.

**Cost.** One more check of each ineligible correction. It was not measured.

**Test.** `test_correction_into_another_study_that_only_the_filter_excludes_retracts_nothing`. Its two new cases failed before.
