# An image that followed its rejection note got a report

**Found by.** An independent tester of the gateway (a model), as a lead.

**Symptom.** A router may deliver a small note before the image that it rejects. That image's report left, under the wrong patient.

**Cause.** A note acted only on stored requests, and its list of instances was not read.

**Fix.** The note's exclusion indexes the listed instances with their patient and study. A new request for one of them is held, until a release
or an equal resend.

**Rejected.** Holding every later image of the study. The right patient's images often follow under the same order, and would need a person.

**Cost.** One more query for each DICOM image with a report. A note with a very long list holds the study's other later images too.

**Test.** `test_note_holds_the_report_of_a_listed_image_that_arrives_later`.

**Still open.** An independent tester of the fix (a model) sent the early note with the corrected Patient ID, and it held nothing
(`test_early_note_with_the_corrected_patient_holds_the_report`). An index without the patient is left to try. It would also hold a correction that keeps its UIDs.
