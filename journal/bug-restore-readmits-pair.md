# A restore ended a canary's verdict

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** After the restore of a backup that preceded the verdict, a gateway delivered a dropped pair's wrong results until its
next canary.

**Cause.** Verdicts are only in the spool, and the first canary follows the first scan.

**Fix.** After each restore, a gateway gives a pair no patient's scan until a canary of that pair has agreed with another pair or with a
stored baseline. The first submission starts those canaries, and the spool records each pass. A reviewer (a model) found that the first
version accepted a result that was compared with nothing, and missed a restore that is declared while the gateway runs.

A tester (a model) found three more gaps. A restart turned an uncompared result into the pair's own baseline, so such a result is no longer stored.
A snapshot that only its age reveals got no check, so a long downtime now requires one, without waiting for a second pair. A healthy pair
waited silently for a drained or dead one: drained pairs no longer count, the log names the wait, and a person can waive it. A fourth: `spool move` now carries
the restore's mark to its target.

The check after a downtime then delayed scans by 30 s if a canary failed or another pair was slow, and hid a restriction's denial (found by
another tester, a model). A first canary is now repeated after 1 s, a result that contradicts nothing waits for no other, and a denial ends that check.

**Left.** That check is not stored, so a restart before the first scan skips it. After a recognised restore, an excluded hospital's requests fail only at their timeout. An intermittent fault can pass one canary, and a fleet's only pair has nothing to be compared with unless the backup has a
baseline. A restore that is recognised only after the start takes effect within 0.5 s.

**Rejected.** Checking first at every gateway would add a scan's time to each failover to a new pair. The verdict itself cannot be
recovered, since a restore usually follows the loss of the disk.

**Cost.** Each pair's first scan after a restore waits for one canary. Without a baseline, it also waits for a second pair.

**Test.** `test_a_restored_spool_gives_a_dropped_pair_no_scan` in `tests/faults/test_canaries.py`, `CanaryServiceTest`, and `AfterARestore…`
in `src/client/canary_monitor_test.cc`. They replace the script, which now shows 0 of 200 wrong results and then the verdict. It also
demanded the verdict before any scan, from a backup that has neither it nor any model version.
