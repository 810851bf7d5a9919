# Corrections that no query showed

**Found by.** A model's reading of the journal and the known issues, which called most of these limits without a fix.

**Cause.** The gateway never looked at the PACS's instances. **Fix.** It now [retrieves them](../image-evidence.md) where C-FIND cannot decide.

| Symptom | Retrieved | Test |
|---|---|---|
| After a machine's snapshot, a report left for replaced pixels or a rejected image | The image, for a request from before the gateway's start | `test_undeclared_snapshot_sends_no_report_that_a_later_correction_stopped` |
| A delayed copy of a former version superseded the right score | The image, for each request that supersedes another | `test_correction_retracts_the_former_report_and_a_delayed_copy_gets_none` |
| A note that only Orthanc had stopped and retracted nothing | The study's Key Object Selections | `test_correction_that_only_orthanc_has_stops_or_retracts_the_result` |
| A body part, a description or the pixels were corrected only in the PACS | The image, if the IMAGE answer has another descriptive attribute or Content Time | The same |
| A report waited for ever for a misread ID, an ID with `?`, or beside an anonymised copy with retained UIDs | The image, if the answer may be a misreading or has several patients | `test_patient_id_that_the_pacs_misreads_gets_its_report`, `test_anonymized_copy_with_retained_uids_stops_no_report` |

**What stays open.** A correction that the gateway never receives, and that changes no attribute that the PACS returns, and all of this without C-GET.
`test_pixels_that_only_the_pacs_replaces_without_another_attribute_get_no_report` is the expected failure. A comparison in the rechecks [was tried and undone](replaced-pixels.md).

**Replaced tests.** Two cases with the kind `rejection_note` expected that Orthanc's note has no effect. They now expect no report, and a retraction. The snapshot
test has two new cases with C-GET, and keeps those without as expected failures. The test of erased values counts one more row, that of the exposure's index.

**Cost.** See the design.
