# A merge of patients hid a later correction

**Found by.** An independent tester of the operator's tools (a model), with `merged_patient_hides_wrong_report`.

**Symptom.** After a merge, other pixels or a rejection note left the report without a note or an alert.

**Cause.** Another patient ended the recheck before it compared pixels and notes.

**Fix.** It compares both under the study's present patient. A note at the gateway marks each listed request, also of another patient, and counts once the PACS has the image under
the note's.

**Cost.** One C-GET per recheck of a merged patient's sent result.

**Test.** `test_correction_after_a_merge_is_alerted`.
