# A correction with new UIDs recreated the wrong patient

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** Orthanc's `modify` gave the image new UIDs and deleted the source. The pending report then recreated that patient.

**Cause.** Nothing in the new image names the old one.

**Fix.** A PACS keeps an image's picture. An image with the picture of another patient's undelivered report holds that report, under
any model. It does not withdraw it, since the gateway cannot know which patient is right. Nothing is held for a copy with Patient
Identity Removed, or if the two images state different acquisition times: Acquisition Date and Time, or else Acquisition DateTime, to the
second. Study Time and Content Time do not count, since a correction may change them.

A report of an earlier release gets a sketch at the upgrade, from its overlay's preview or its pending input. It is also held for an
equal input, or for a study time that no other patient's such report has.

A file whose window is refused is compared without that window. One that cannot be decoded at all is not comparable, so the time decides:
the study's if either image lacks an acquisition time. It must have the report's modality, or each forwarded video would hold the reports of its second.

**Failed attempts.** The first fix required an equal time, and skipped one that over 64 undelivered reports shared, since decrypting them
all for each image makes a backlog quadratic. That left images without a time, placeholder times and the reports of earlier releases
open. The gateway now caches the sketches, so that a comparison costs one index entry and one correlation.

Holding for the picture alone had failed 11 of the first 37 tests of `test_gateway_resends.py`, `test_patient_requests.py` and
`test_pacs_overlays.py`. They sent one picture without any time for several patients, which is exactly an image and its correction by
Orthanc. No hospital's ordinary traffic looks like that, although public data has [such pairs](correction-with-other-pixels.md). So
the tests' generated images now have their own acquisition times. An index of the input's checksum alone would miss a recompressed copy.

**Corrected after a test.** A tester of this fix (a model) found that a copy without the issuer held its own patient's report, and that a
slow original was accepted once the correction's report had left, since the time was indexed only until the delivery. An equal resend of
the original still swaps the hold: it is the documented way to confirm a patient, and cannot be told from a revert.

A second tester (a model) found that delivered reports then counted towards the 64, so they now have their own index key. It also found that
a move compared only one orientation of a stored sketch: see `ResendRuleTest.StoredSketchRecognisesAMirroredPicture`.

A third tester (a model) found three more misses:

- The time was compared as text, so an added fraction, a DateTime without a time or a rewritten Content Time hid the correction.
- A narrow window left too few signs. Pictures that cannot be compared now hold the report if only that patient's has the same second.
- A move compared the inputs of two versions. It now holds both reports for an equal time that is no placeholder.

**No fix exists** where one of the two images has no picture, and they share no distinctive time. Two cases remain after the attempts above:

- The correction cannot be decoded.
- An earlier release has scored the original, and kept no preview. 0.1.0 then has only the scores, and 0.2.0 also a checksum, which other pixels do not match.

The UIDs and the patient differ too. So the gateway has the same evidence as for any other patient's scan from that device, and a rule that holds this
report holds all. Then one damaged file, or the first image after an upgrade, would need a person for every undelivered report. Equal scores are no
substitute: they exist only after the evaluation, when the old report may have left, and distinct scans can share them.

Two separate spools cannot compare their images. A move compares each with the newest 16 of its time and of its input.

**Cost.** The first start after an upgrade decodes each stored preview. Another patient's undecodable or mostly saturated image of the same second holds a report. One more transaction for each image, and a second decoding if another patient's undelivered report has a compatible time. An
image without a time is compared with every undelivered report. The cache takes under 1 KiB for each. A load test that replays one file
under several patients gets holds.

**Test.** `test_gateway_corrections.py` and `test_former_requests.py`: `test_correction_with_new_uids_*`.
`ResendRuleTest.SlowCopyUndoesNoCorrectionWithNewUids` and `CorrectionWithNewUidsIsFoundInABacklogWithOneTimeOrNone`, which replaces
`PlaceholderAcquisitionTimeOfABacklogCostsNoComparison`: that test asserted the bug. `test_saturated_picture_with_new_uids_holds_the_report_of_the_same_second`
and `test_move_holds_a_report_whose_copy_with_new_uids_has_another_version`. The script
`correction_with_new_uids_recreates_wrong_patient`. `test_correction_without_a_study_time_holds_the_report_of_0_1_0` shows the open part.
`test_undecodable_correction_with_new_uids_holds_the_report` and `ResendRuleTest.UpgradeComputesASketchFromThePreviewOrTheInput`.

An independent tester of these fixes (a model) found two more bugs. Another patient's CT dose screen with the same Study Time held a report, so
incomparable pictures now need the same modality. And with a cropping model, the sketch of a pending input of 0.2.0 matched no whole image: 12 of 12 wrong
reports left. Such a sketch is now also compared with the correction's input (`test_upgrade_of_pending_inputs.py`).
