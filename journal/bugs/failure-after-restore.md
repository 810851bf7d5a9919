# A failure in a restored spool became a 404

**Found by.** A reader of the code and the journal (a model).

**Symptom.** After a restore, or a false alarm such as `chown -R`, a pending request that failed got 404, and its failure report
could never leave.

**Cause.** The failure was hidden on purpose, since the lost spool might have reported a success.

**Fix.** It is an explicit failure whose message says that an earlier result stays valid. Its report is held, since it might
replace a result in the PACS, and can be released.

**Rejected.** Identifying the anchor by its birth time, which `chown` keeps: a restore that overwrites the files in place keeps
it too.

**Cost.** A false alarm still holds the undelivered reports.

**Tests.** `test_failure_stays_explicit_after_a_change_of_the_files_owner`. `SqliteSpoolTest.Restored*` expected the 404, and
now expect the failure and its report.
