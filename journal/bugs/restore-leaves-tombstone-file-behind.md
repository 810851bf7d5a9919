# A restore into a new directory revived an erased patient

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** The backup was restored beside the failed directory, and `data_directory` was changed to it. The erased request returned, and the
cancelled report left, although the tombstone file was intact.

**Cause.** The file's default path follows `data_directory`, and a missing file is created.

**Fix.** The spool stores each gateway's path. If the default path differs and has no file, the gateway and `spool move` refuse to run, and name
both. An explicit `tombstone_file` confirms a loss. A database is checked only during a restore, since its `data_directory` is optional.

**Rejected.** Reading the stored path. After a second restore of that backup, the latest file is at neither path. A pointer from the former file to
the new one would solve that, but a trial restore on the same machine would then pass its erasures to the real gateway.

**Cost.** Moving a SQLite spool's `data_directory` needs the file moved too. A backup from before the upgrade has no path, and is not checked.

**Test.** `test_spool_in_a_new_directory_needs_its_tombstone_file`.
