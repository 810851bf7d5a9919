# A changed file without a UID got a second row under another spelling of its path

**Found by.** Independent testers of the clients (models).

**Symptom.** After `study scans` or `study link`, a changed PNG file got a second row from `study /absolute/scans`.

**Cause.** A row stored neither the working directory nor its symlinks' targets. [Resolving it later](moved-study-file.md) confused two archives.

**Failed attempt.** A column `resolved_path` stored the path as it resolved when the row was written. An independent tester of that fix (a model) showed that
a reused directory or mount point then refused another patient's valid file and deleted a row, and that 0.2.0 could not resume the study. We undid it.

**Test.** `test_reused_directory_confuses_no_two_patients`. The bug is open: `test_changed_files_without_a_uid_are_found_under_an_absolute_path` and
`test_repaired_file_without_a_uid_is_found_without_its_symlink` are expected failures.
