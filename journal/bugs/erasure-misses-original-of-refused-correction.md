# An erasure misses the original of a refused correction

**Found by.** An independent tester of the clients (a model).

**Symptom.** A correction of the patient got `B006`. Erasing the right patient left the original's result, and did not name it.

**Cause.** A search follows the links of requests, and an exclusion has none.

**Fix.** The exclusion stores the ids of the requests that its images have withdrawn or held. A withdrawn one has the same instance and input, and is a match,
unless its image was accepted again. A held one may be another patient's scan, so it is only named. The search also compares the exclusion's sketches, and
names an original with other pixels or UIDs. For a model with under 32 pixels per side they are not comparable, and only an undelivered original of the same time is named.

An accepted correction had the same gap for a model that has left `dicom.models`. It now leaves an exclusion for that model.

**Cost.** Two new fields of `Exclusion`. An excluded image without an acquisition time makes its patient's search read all requests.

**Test.** `test_search_finds_the_original_of_a_refused_correction`, `test_erasure_after_a_refused_correction_spares_other_patients`,
`test_erasure_names_the_original_of_a_refused_correction_with_other_pixels` and `test_correction_withdraws_the_report_of_a_model_that_is_no_longer_listed`.

**Corrected after a test.** An independent tester of the fix (a model) found that a correction with new UIDs that met a full spool held a report, and did not name it.
The exclusion now also stores the ids of those holds (`test_erasure_finds_a_report_that_was_held_for_an_earlier_version`).
