# A backlog filled its volume for good

**Found by.** An independent tester of the spool (a model).

**Symptom.** On a volume below `spool_limit_mib`, about 520 of 520 confirmed scans never ended, and `erase` failed.

**Cause.** Acceptance ignored the free space, and deleting an input first writes zeroed pages to the log.

**Fix.** The limit is at most what the volume and the file's free pages can take beside a reserve for the log. A transaction
stores at most 128 outcomes.

**Cost.** 128 MiB, or half of a smaller volume, stay unused: the script's 12 MiB took 297 scans, which all ended. A volume that
is already full, or that other files fill, still needs space. PostgreSQL's disks are not visible to a gateway.

**Test.** `test_backlog_leaves_its_volume_the_space_to_end_it`.
