# A release of all reports sent a failure over the scores

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** A request had succeeded after the backup, and failed in the restored spool. `POST /v1/reports/release` sent its
failure report, under the UID of the report with the scores.

**Cause.** It was held with the same cause as the reports that are sound unless their image was corrected.

**Fix.** It has the cause `lost_outcome`, which only a release by id, a drop or a resend ends. The request itself still shows
`failed`, with an error that says that an earlier result stays valid: the result is in no file any more.

**Rejected.** Keeping the request pending until it can be evaluated: a false alarm would then hide a real failure for good.

**Cost.** After a false alarm, each such failure report needs a resend or its own release.

**Tests.** `test_move_keeps_the_mark_of_a_restore`, with and without the move. `SqliteSpoolTest.Restored*` released that report
with all others, and now expect that this does nothing, and release it by its id.
