# A study kept the old row of a file that had changed and moved

**Found by.** Independent testers of the clients (models).

| Symptom | Cause | Fix |
|---|---|---|
| A file that was excluded, repaired and moved kept its `excluded` row beside the new one | [Exclusions were replaced](repaired-study-file.md) only at their own path | If that path is gone, the only rowless scan with the longest common suffix replaces it. It needs the row's SOP Instance UID. Without one, a scored file must have made the same move |
| After `study scans`, a changed PNG file got a second row from `study /absolute/scans` | Rows without a UID were compared by their relative path | Open. Making a row's path absolute was undone: after a change of the working directory it deleted another archive's row, as a tester (a model) showed |

**Rejected options and cost.** The file name alone would delete the exclusion of another archive's `IM1`. Resolving a row's symlinks
confuses two files once a link has been pointed elsewhere. A run may read the scored files once more for each move that it checks.

**Test.** `test_exclusion_is_replaced_after_a_move_of_its_own_archive` and `test_a_changed_working_directory_confuses_no_two_files`.

**Still open.** A row whose path is relative or has a symlink is not matched to another spelling, unless it has a UID. [A further column](study-path-spelling.md)
failed. `test_repaired_file_without_a_uid_is_found_without_its_symlink` and `test_changed_files_without_a_uid_are_found_under_an_absolute_path` show it.
