# A rejection note left the wrong patient's report

**Found by.** An independent tester of the clients (a model).

**Symptom.** A note with the title 113037 or 113038 got `B006`, and the report left.

**Cause.** Nothing read such a note.

**Fix.** It holds the undelivered reports of its study. It does not withdraw them, since
other images of the study may be right.

**Cost.** Those other images must be sent again.

**Test.** `test_gateway_corrections.py`: `test_note_that_rejects_an_image_of_the_wrong_patient_holds_its_report`.
