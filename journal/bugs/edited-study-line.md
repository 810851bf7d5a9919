# A study deleted an edited last line

**Found by.** An independent tester of the clients (a model).

**How it showed.** A note after the last row, without a line end, was deleted with the exit code 0.

**Cause.** Any invalid last line without a line end counted as cut by an interruption.

**Fix.** It must have fewer cells than a row, or end in a prefix of its checksum.

**Test.** `StudyFileTest.EditedLastLineWithoutLineEndIsKept`.
