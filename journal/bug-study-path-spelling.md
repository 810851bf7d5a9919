# A changed file without a UID got a second row under another spelling of its path

**Found by.** Independent testers of the clients (models).

**Symptom.** After `study scans` or `study link`, a changed PNG file got a second row from `study /absolute/scans`.

**Cause.** A row stored neither the working directory nor its symlinks' targets. [Resolving it later](bug-moved-study-file.md) confused two archives.

**Fix.** The new column `resolved_path` has the path as it resolved when the row was written.

**Cost.** Release 0.2.0 cannot resume a file with this column. A file that it started keeps its header.

**Open.** That older file keeps the bug. Its row `scans/000.png` is the same whether this archive or another one wrote it, so no rule is right for both.

**Test.** `test_changed_files_without_a_uid_are_found_under_an_absolute_path`, `test_file_without_the_resolved_path_column_resumes` and
`test_repaired_file_without_a_uid_is_found_without_its_symlink`, whose second case is an expected failure.
