# A restored spool of release 0.1.0 was never recognised

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** A backup from before the upgrade delivered a report that a later correction had withdrawn.

**Cause.** The conversion created the state with the present time and storage identity.

**Fix.** The state starts at the spool's last acceptance or outcome, so `max_spool_downtime_s` applies. A watermark beside a
file of format 1 also shows a restore. The verdict is stored, so it reaches the rows that are converted after a kill.

**Cost.** Format 1 has no heartbeat. If 0.1.0 has had no scan for 10 minutes before an upgrade, its undelivered reports are
held.

**Test.** `test_restored_spool_of_format_1_holds_its_reports`. `test_spool_of_format_1_keeps_everything` now dates its pending
rows to the present.
