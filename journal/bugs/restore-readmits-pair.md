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
another tester, a model). A first canary is now repeated after 1 s, and a result that contradicts nothing waits for no other.

Three more gaps had the same effect. The check after a downtime was known only to the process that first opened the spool, so a restart or a
second gateway skipped it (the latter found by an independent tester of the core, a model). The spool now stores the downtime, and each pass. A denied canary
counted as a pass for all models. It now fails that version's waiting requests as if the pair had denied them, which also ends their wait until
the timeout after a recognised restore. A gateway whose scans waited for a second pair stayed ready. It is now unready, with the reason, and the
waiver of a pair that the cluster lacks gets 404. A restore that 0.2.0 had recognised, however long ago, demanded a second pair after the upgrade (found by
an independent tester of the operator's tools, a model). It now counts as a downtime.

One canary cannot find an intermittent fault, or judge a single pair without a baseline. So each gateway also keeps the verdicts in a file in its
cache directory, which the restore's steps keep. A backup may hold an earlier readmission of the same pair, and another gateway may readmit it while this
one is down. The spool therefore counts each pair's readmissions, and a verdict ends only by one that raises the count. The access log was no place for this: it
is optional, and rotated.

**Left.** If that file is lost or restored together with the spool, no state of the hospital has the verdict, and the servers must not have it, since no
hospital may remove a pair. The gateway then equals one that has not yet seen the intermittent fault. A restore that is recognised only after the start takes effect within 0.5 s.

**Rejected.** Checking first at every gateway would add a scan's time to each failover to a new pair.

**Cost.** Each pair's first scan after a restore waits for one canary. Without a baseline, it also waits for a second pair.

**Test.** `test_a_restored_spool_gives_a_dropped_pair_no_scan` in `tests/faults/test_canaries.py`, `CanaryServiceTest`, and `AfterARestore…` and `ADeniedCanary…`
in `src/client/canary_monitor_test.cc`. They replace the script, which now shows 0 of 200 wrong results and then the verdict. It also
demanded the verdict before any scan, from a backup that has neither it nor any model version.
