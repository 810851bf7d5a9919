# A restore ended a canary's verdict

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** After the restore of a backup that preceded the verdict, a gateway delivered a dropped pair's wrong results until its
next canary.

**Cause.** Verdicts are only in the spool, and the first canary follows the first scan.

**Fix.** A gateway whose spool was ever restored gives a pair no patient's scan until that pair has passed a canary in this process.
The first submission starts those canaries.

**Rejected.** Checking first at every gateway would add a scan's time to each failover to a new pair. The verdict itself cannot be
recovered, since a restore usually follows the loss of the disk.

**Cost.** At such a gateway, each pair's first scan after a start waits for one canary.

**Test.** `test_a_restored_spool_gives_a_dropped_pair_no_scan` in `tests/faults/test_canaries.py`, and `AfterARestoreNoScanPrecedes…`
in `src/client/canary_monitor_test.cc`. They replace the script, which now shows 0 of 200 wrong results and then the verdict. It also
demanded the verdict before any scan, from a backup that has neither it nor any model version.
