# A changed scan had two rows in a study

**Found by.** An independent tester of the spool (a model).

**How it showed.** After a corrected export, one file had scores under both patients, with the exit code 0.

**Cause.** Rows were matched by digest, and nothing looked at a row of the same path with another digest.

**Fix.** Such a scan gets no new row. The command names it, says to delete its row, and exits with 1. That also reveals the
double rows of earlier runs.

**Rejected options and cost.** Replacing the row would rewrite a file that is otherwise only appended to, and delete a result
that someone may have used.

**Test.** `test_changed_scan_gets_no_second_row`.
