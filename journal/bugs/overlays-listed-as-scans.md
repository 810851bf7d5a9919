# Overlays and `lost+found` were listed as scans

**Found by.** An independent tester of the clients (a model), by reading.

**Symptom.** With `--overlay-directory` inside the scans' directory, the next run scored the overlays. A volume's unreadable `lost+found`
stopped `infer` and `study`.

**Cause and fix.** Neither name was among those that a directory's listing skips. Both are now.

**No bug.** Any other unreadable directory still stops the command with its cause, since it may hold scans. A dangling link gets an
error and no row of a study, because its target may be on a volume that is not mounted yet.

**Test.** `test_a_bad_file_fails_alone`.
