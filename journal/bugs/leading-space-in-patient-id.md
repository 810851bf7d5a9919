# A right-justified Patient ID misfiled the report

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** Orthanc filed the report of `"  4711"` under the patient `4711`.

**Cause.** DCMTK's reader removes leading spaces.

**Fix.** Copied text is read without normalisation. Searches still ignore the spaces.

**Test.** `test_gateway_corrections.py`: `test_report_and_overlay_keep_a_right_justified_patient_id` and
`test_real_scans_return_to_orthanc_from_a_pair_without_dealers`.

**After an upgrade.** An equal resend of such an image gets a second report. That is intended: 0.2.0's report lacked the spaces, and
so may be under another patient.
