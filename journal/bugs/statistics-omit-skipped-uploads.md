# The statistics omitted ineligible uploads

**Found by** an independent tester of the connectors (a model), with `statistics_omit_skipped_uploads`.

**Symptom.** An ineligible file at `/v1/models/NAME/infer` or `requests`, and so in a study, was not among the skips.

**Cause.** Only the DICOM interfaces counted them.

**Fix.** An upload counts its skip too, with the device and the view of its file.

**Test.** `test_ineligible_upload_is_counted_by_cause_device_and_view`, which replaces the script.
