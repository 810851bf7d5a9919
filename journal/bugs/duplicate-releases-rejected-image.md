# A duplicate released the report of a rejected image

**Found by.** An independent tester of the clients (a model).

**Symptom.** After an image, its rejection note and a second copy of the image, the wrong patient got the report.

**Cause.** An equal resend released any hold.

**Fix.** It no longer releases an instance that a note lists. A list of over 1,024 characters is not stored, so a resend still releases its images:
otherwise each later image of the study would need an administrator.

**Cost.** If the note was wrong, an administrator must release the report.

**Test.** `test_note_holds_the_report_of_a_listed_image_that_arrives_later`. It had asserted the bug. It now asserts the hold, and the delivery after a release.
