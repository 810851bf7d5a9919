# An image that followed its rejection note got a report

**Found by.** An independent tester of the gateway (a model), as a lead.

**Symptom.** A router may deliver a small note before the image that it rejects. That image's report left, under the wrong patient.

**Cause.** A note acted only on stored requests, and its list of instances was not read.

**Fix.** The note's exclusion indexes the listed instances with their study. A new request for one of them is held.

**Rejected.** Holding every later image of the study. The right patient's images often follow under the same order, and would need a person.

**Cost.** One more query for each DICOM image with a report. A note with a very long list holds the study's other later images too.

**Test.** `test_note_holds_the_report_of_a_listed_image_that_arrives_later`.

**A note with the corrected Patient ID.** An independent tester of the fix (a model) found that such an early note held nothing. The index now
omits the patient. That alone would hold a correction that keeps its UIDs. So a note of another patient does not count if that patient has a request for
the instance, or after a list that was too long, any earlier request in the study. If the gateway never saw the original, such a correction cannot be told from it, and is held.
See `test_early_note_with_the_corrected_patient_holds_the_report` and `test_note_of_the_former_patient_does_not_hold_the_correction`.

**Corrected after a test.** An independent tester of the fix (a model) found two mistakes. Only the IDs were compared, so a correction to another issuer, or
between two names without an ID, was held (`test_note_does_not_hold_a_correction_with_an_equal_id`). And after a note with the corrected patient, the correction's own
request made a duplicate of the original count as a correction. A request after the note now counts only if it is the instance's first
(`test_duplicate_after_a_note_of_the_corrected_patient_is_held`).

**No fix exists** if the original is erased, has expired or never arrived. A note for A and an image for B are then the same messages, whether the note has the former
patient or the corrected one. The report is held (`test_note_does_not_hold_the_correction_of_an_erased_request`).

A second tester (a model) sent a note with the image's ID and another issuer, which held the correction. That comparison now uses the ID
(`test_note_with_another_issuer_does_not_hold_the_correction`). **Open:** A, its correction to B, a note for B, and A again are also the messages of a right revert,
so A gets a report (`test_duplicate_after_a_correction_and_its_late_note_is_held`).
