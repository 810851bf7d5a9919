# An exposure's copy was missed without optional keys

**Found by.** An independent tester of the connectors (a model), with `copy_is_missed_without_optional_keys`. A review of the documented limits (a model), for an absent Study Time.

**Symptom.** The original beside a corrected copy got its report from `dcmqrscp`, and from any PACS if it had no Study Time.

**Cause.** A candidate needed the exposure's time in its C-FIND answer, and the search needed a time of the study.

**Fix.** Only an answer with another time excludes a candidate, and the retrieved file decides. Without a Study Time, the date alone is the key.

**Cost.** With such a PACS, a C-GET for each image of another study of the same second. The search still ends above 16 studies, so the date helps only a small archive.

**Test.** `test_copy_is_found_in_a_pacs_that_returns_no_acquisition_time` and `test_original_beside_its_corrected_copy_gets_no_report`.
