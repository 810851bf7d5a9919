# A correction that the former version refused counted as another scan

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** After an activation, a correction of the patient and the view left the wrong patient's report.

**Cause.** The comparison decoded the image for the former version with all checks, and took a refusal for another picture.

**Fix.** It decodes without the checks. An image that still has no input holds the report.

**Test.** `test_gateway_corrections.py`: `test_correction_that_the_former_version_refuses_withdraws_its_report`.
