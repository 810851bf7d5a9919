# A change of permissions counted as a restore

**Found by** a review of the known issues (by a model).

**Symptom.** After `chmod -R` of `data_directory`, as Kubernetes does for `fsGroup` before each start, all undelivered reports were held.

**Cause.** A SQLite spool recognises a copy by the inode number and the ctime of an empty anchor file, and `chmod` changes the ctime.

**Fix.** The spool is no copy if all of these hold: the anchor's mode has changed; its inode number, mtime and birth time have not; and the spool has reached the clock in
`TOMBSTONE_FILE.clock`, which the gateway writes every second. The start then creates a new anchor, so that the next change shows too.

**Rejected.** The clock file alone would miss `cp -a` over both the spool and the tombstones' directory, which the ctime finds.

**What failed.** The first version saved the clock of the last transaction, which one without a write does not store. An independent tester (a model) saw 2 to 5 of 12 starts count as a
restore. The file now has the stored clock, and the test has 12 starts.

**Left.** `chown` without a change of the mode leaves the evidence of that `cp -a`, and still holds the reports.

**Cost.** One unsynced write per second. A copy over both directories that preserves the mtime goes unnoticed if `chmod` follows it, as a snapshot does.

**Tests.** `test_permission_change_holds_no_report`, a former expected failure, and `test_permission_change_hides_no_copy_over_the_files`.
