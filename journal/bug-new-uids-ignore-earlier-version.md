# A correction with new UIDs was not compared with earlier versions

**Found by.** An independent tester of the clients (a model).

**Symptom.** An image was resent cropped. The uncropped one then arrived for another patient with new UIDs, and both patients got a report.

**Cause.** Only the rule for one instance read a request's earlier versions.

**Fix.** The cached picture of a request includes those of its earlier versions, and the request is also indexed by their acquisition times.

**Cost.** One query for each earlier version, when a correction is accepted or enters the cache.

**Test.** `test_correction_with_new_uids_of_any_version_holds_the_report`.
