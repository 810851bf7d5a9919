# A study stopped on a repaired file, and missed a changed one under another path

**Found by.** Independent testers of the clients (models).

| Symptom | Cause | Fix |
|---|---|---|
| A file that was excluded as truncated, and then copied again, got no scores until its row was deleted in an editor. Release 0.2.0 gave it a second row | The [check for a changed scan](outdated-study-row.md) also protected rows without a result | The run first removes the `excluded` rows of changed files, by an atomic replacement of the CSV file |
| After a correction, `./archive` for `archive` gave one file two rows, for two patients | That check compared the paths as text | It compares resolved paths. If a row's path is gone, its file name and SOP Instance UID identify the file |

**Rejected options and cost.** A second row would count the file as both excluded and scored. Each run reads the excluded files
twice, and the replacement needs a writable directory. A file that is both renamed and changed counts as a new one.
The first version removed a row for its path alone. An independent tester (a model) showed that a run in another working directory then
deleted another patient's row. So the SOP Instance UID must be equal if the row has one, and each replacement is named on stderr
(`test_another_instance_keeps_the_exclusion_at_its_path`).

**A later attempt.** Resolving the old rows' paths took another patient's file for a changed one once a symlink had been pointed
elsewhere, as a further tester showed (`test_a_repointed_symlink_confuses_no_two_files`). Paths are now compared lexically, and a
resolved path counts only with an equal SOP Instance UID.

**Test.** `test_repaired_file_gets_a_row_instead_of_its_exclusion`, `test_changed_scan_is_found_under_another_path` and
`StudyFileTest.ReplacedFileStaysLockedAndTakesFurtherRows`.
