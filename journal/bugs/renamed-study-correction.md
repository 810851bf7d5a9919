# A study kept the wrong patient's row of a renamed file

**Found by.** An independent tester of the clients (a model).

**Symptom.** A file was corrected to another patient, and got another name or lay in a second export. Its instance then had two scored rows, with the exit code 0.

**Cause.** A SOP Instance UID counted only together with the file name, and only if the row's path was gone.

**Fix.** The UID alone identifies a scored row. If no file of the run has that row's contents, and its file is gone or a patient or study column differs, the
scan gets no row. The command names both paths, and exits with 1.

**Rejected option and cost.** Refusing every repeated UID would stop the resumption of an archive whose exporter repeats UIDs. So two files that one run lists both get
rows, and a UID whose rows differ in a patient or study column identifies none. A run with a conflict reads every scan once more.

The first form ignored any UID with two digests, and so missed the correction of an instance that was scored in two encodings. An independent tester of the fix
(a model) found that.

**Test.** `test_correction_of_an_instance_with_two_files_is_found`,
`test_corrected_scan_is_found_under_another_name` and `test_moved_archive_with_a_repeated_uid_resumes`.
