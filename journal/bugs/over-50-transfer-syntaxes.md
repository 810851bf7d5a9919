# A context with over 50 transfer syntaxes was refused

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** The context was refused although its first syntax was readable.

**Cause.** DCMTK copies a context into an array of 50.

**Fix.** The gateway takes the syntaxes out of DCMTK's list. Only reading that list negotiated the context, and failed at its
first message.

**Test.** `test_dicom_peers.py`: `test_forwarded_report_is_skipped_also_with_over_50_transfer_syntaxes`.
