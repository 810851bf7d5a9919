# An original beside its corrected copy got a report

**Found by.** A review of the tests (a model). It was a known issue, with the verdict that no fix exists.

**Symptom.** Orthanc's `modify` keeps the original beside a copy with new UIDs. The wrong patient got a report, without an alert.

**Cause.** The PACS confirms both images, and the gateway compared only requests with one SOP Instance UID.

**Fix.** Equal inputs with an equal acquisition or content time, under two patients, are one exposure. While the PACS confirms both, only the later request
gets a report, and both have the alert `duplicate_exposure`. The spool has an index of exposures. A copy that the gateway never received is searched by
Study Date and Time, then by its exposure time, and retrieved. See [the design](../image-evidence.md).

**What failed.** The search needs a key of the STUDY level. An image without a Study Time is not searched, since each report would list a whole day. Nor is a
copy found that was merged into a study of another time. Both are found if the copy reaches the gateway.

A tester of the fix (a model) found two mistakes. The copy was dated by its first request and the image by its current one, so a resent original counted as later
(`resent_original_gets_report`, `test_second_request_does_not_make_an_original_the_later_image`). Both now have their first. And an original that a note had rejected deferred its
copy's report (`rejected_original_defers_right_report`, `test_rejected_original_stops_no_report_of_its_copy`). A rejected image is now no copy.

**Cost.** One query and one row per request. If only the copy reaches the gateway, its right report waits until the original is deleted.

**Test.** `test_original_beside_its_corrected_copy_gets_no_report` was an expected failure for an image without a study time, and still is. It passes for one with a time.
`test_original_beside_its_forwarded_copy_is_alerted_until_it_is_deleted` covers the spool's index, and `test_other_exposure_of_the_same_study_time_stops_no_report` the controls.
