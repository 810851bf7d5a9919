# A correction with new UIDs recreated the wrong patient

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** Orthanc's `modify` gave the image new UIDs and deleted the source. The pending report then recreated that patient.

**Cause.** Nothing in the new image names the old one.

**Fix.** A PACS keeps an image's acquisition time and its picture. An image with those of another patient's undelivered report holds
that report, under any model. It does not withdraw it, since the gateway cannot know which patient is right. The time is Acquisition
DateTime, or else Acquisition Time or Content Time with its date. A copy with Patient Identity Removed holds nothing.

**Open.** An image without any of these times, or one that a release before 0.2.1 accepted. The guide has the step
`twinfer requests cancel` for it.

**Cost.** One more transaction for each image with such a time, and a second decoding if another patient's undelivered report has the same
time. A load test that replays one real file under several patients gets holds.

**Test.** `test_gateway_corrections.py`: `test_correction_with_new_uids_holds_the_report_of_the_same_acquisition`, and
`ResendRuleTest.SlowCopyUndoesNoCorrectionWithNewUids`. The script `correction_with_new_uids_recreates_wrong_patient` shows the open part.
