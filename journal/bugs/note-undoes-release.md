# A duplicate note, or the upgrade, retracted a right report

**Found by.** An independent tester of the fixes for notes (a model).

| Symptom | Cause | Fix | Test in `NoteTest` |
|---|---|---|---|
| A report was released by id and delivered. The PACS sent the same note again, and the report was retracted | A release named a note by its time, which each receipt renewed | A tombstone's id includes the note's own SOP instance UID. A duplicate stores nothing, and holds no released report | `DuplicateNoteUndoesNoRelease` |
| The first recheck after the upgrade retracted a report that release 0.3.0 had released | It recorded no release | The conversion infers one from a delivery after the note | `ConversionReleasesOnlyAReportThatWasDeliveredAfterItsNote` |
| A late note under the former patient retracted the corrected patient's report | The doubt that holds an undelivered report also marked a delivered one | A note marks only its own patient's image. The PACS decides the others | `NoteOfAnotherPatientOutdatesNoDeliveredReport` |

The opposite mistake was there too: one release overruled every later note that only the PACS had. It now overrules only the notes with the
released ones' UIDs (`test_release_from_a_note_does_not_cover_a_later_one_that_only_the_pacs_has`).

**Rejected.** Inferring a release from a queued report. A resend in shadow mode left the same state, and a second release costs little.

**Cost.** The upgrade still retracts a released report if release 0.3.0 had forgotten its note, or had received it again after the delivery. A
resend and a release then give a new report.
