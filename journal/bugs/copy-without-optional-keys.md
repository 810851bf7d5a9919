# An exposure's copy was missed without optional keys

**Found by.** An independent tester of the connectors (a model), with `copy_is_missed_without_optional_keys`.

**Symptom.** With `dcmqrscp`, the original beside a corrected copy got its report.

**Cause.** A candidate needed the exposure's time in its C-FIND answer.

**Fix.** Only an answer with another time excludes a candidate, and the retrieved file decides.

**Attempt, undone.** Commit 8b5dd18a also searched by the date alone if the study had no time. A tester of that change (a model) showed that a STAT message then waited 4 s with
`dcmqrscp`, and never left on a day with over 16,384 studies (`same_day_studies_delay_message`, `busy_day_withholds_report`). It could have found a copy only on a day with at most
16 studies.

**Cost.** With such a PACS, a C-GET for each image of another study of the same second.

**Test.** `test_copy_is_found_in_a_pacs_that_returns_no_acquisition_time`.
