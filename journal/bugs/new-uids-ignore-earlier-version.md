# A correction with new UIDs was not compared with earlier versions

**Found by.** An independent tester of the clients (a model).

**Symptom.** An image was resent cropped. The uncropped one then arrived for another patient with new UIDs, and both patients got a report.

**Cause.** Only the rule for one instance read a request's earlier versions.

**Fix.** The cached picture of a request includes those of its earlier versions, and the request is also indexed by their acquisition times.

**Cost.** One query for each earlier version, when a correction is accepted or enters the cache.

**Test.** `test_correction_with_new_uids_of_any_version_holds_the_report`.

**Corrected after a test.** An independent tester of the fix (a model) found that `erase` missed a report that was held for an earlier version. A search now follows a copy to the
last request with its key (`test_erasure_finds_a_report_that_was_held_for_an_earlier_version`). It also sent the changed version after the correction, and both patients
got a report. A changed resend of a held image now holds that image's copies, as an equal one does
(`test_changed_resend_of_a_held_image_holds_its_copy_with_new_uids`). That reads each undelivered report with a compatible time, in the accepting transaction.

A second tester (a model) found that the search then erased another patient's distinct picture that had replaced the copy. A last version with
another input is now only named. That includes a cropped one, which cannot be told from another scan. It also changed both images, so the copy's earlier versions are compared too.
