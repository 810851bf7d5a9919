# One failed read stopped a gateway for good

**Found by.** An independent tester of the spool (a model).

**Symptom.** After one EIO, a gateway with an intact spool stayed unready and asked for `spool recover`.

**Cause.** SQLite reports that error as corruption, which was permanent.

**Fix.** While the spool counts as damaged, `PRAGMA integrity_check` runs at once and then at intervals. If it passes, the fault
counts as a disk error.

**Rejected.** Classifying by `errno`: a sector that stays unreadable would then let the gateway confirm scans every 5 s.

**Cost.** Reads wait during the checks, which take at most a tenth of the time. The alert for damage may fire until the check
passes.

**Test.** `test_failed_read_is_no_lasting_damage`.
