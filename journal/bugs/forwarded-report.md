# A forwarded report got a failure status

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** With a model for every image, Orthanc's job ended at the report's `C000`.

**Cause.** Only overlays were skipped before the decoder.

**Fix.** Every structured report gets `B006`.

**Test.** `test_dicom_peers.py`: `test_forwarded_report_is_skipped_also_with_over_50_transfer_syntaxes`.
`test_sample_files_with_a_model_for_every_image` had expected `C000`.
