# A correction with new UIDs recreated the wrong patient

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** Orthanc's `modify` gave the image new UIDs and deleted the source. The pending report then recreated that patient.

**Cause.** Nothing in the new image names the old one.

**Fix.** A PACS keeps an image's acquisition time and its picture. An image with those of another patient's undelivered report holds
that report, under any model. It does not withdraw it, since the gateway cannot know which patient is right. The time is Acquisition
DateTime, or else the first of Acquisition Time, Content Time and Study Time, with its date. A copy with Patient Identity Removed holds
nothing. A time that over 64 undelivered reports share is a placeholder: comparing with all of them would make a backlog quadratic.

**Failed attempt.** Holding for the picture alone, whatever the times. A build that did so passed the finding's script, but failed 11 of
the first 37 tests of `test_gateway_resends.py`, `test_patient_requests.py` and `test_pacs_overlays.py`. They send one picture without
any time for several patients, and require every report. Such a pair of files has exactly the attributes of an image and its correction by
Orthanc, so no rule on the received files satisfies both. An exact digest of the input does not help, since those pixels are equal. Public
data has such pairs too: [133 among 4,802 radiographs](bug-correction-with-other-pixels.md). Only asking the PACS whether it still has the first
image could decide, and the gateway has no C-FIND.

**Corrected after a test.** A tester of this fix (a model) found that a copy without the issuer held its own patient's report, and that a
slow original was accepted once the correction's report had left, since the time was indexed only until the delivery. An equal resend of
the original still swaps the hold: it is the documented way to confirm a patient, and cannot be told from a revert.

A second tester (a model) found that delivered reports then counted towards the 64, so they now have their own index key. It also found that
a move compared only one orientation of a stored sketch: see `ResendRuleTest.StoredSketchRecognisesAMirroredPicture`.

**Open.** An image without any of these times or with a placeholder, one that a release before 0.2.1 accepted, and two images in separate
spools. The guide has the step `twinfer requests cancel` for them.

**Cost.** One more transaction for each image with such a time, and a second decoding if another patient's undelivered report has the same
time. A load test that replays one file with its times under several patients gets holds.

**Test.** `test_gateway_corrections.py`: `test_correction_with_new_uids_holds_the_report_of_the_same_acquisition`,
`ResendRuleTest.SlowCopyUndoesNoCorrectionWithNewUids`, and the script `correction_with_new_uids_recreates_wrong_patient`.
`test_correction_with_new_uids_and_without_any_time_holds_the_report` shows the open part.
