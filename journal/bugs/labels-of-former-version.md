# A resend was refused for a former version's labels

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** Every transmission got `A700`, although the active version had labels.

**Cause.** The check of the labels also ran in the comparison with the stored request.

**Fix.** [That comparison has no checks](correction-after-new-version.md).

**Test.** `test_gateway_corrections.py`: `test_image_of_a_version_without_labels_gets_a_report_later`.
