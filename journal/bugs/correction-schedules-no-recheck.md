# A correction whose report waits schedules no recheck (open)

**Found by.** An independent tester of the clients (a model), with `correction_is_not_rechecked`.

**Symptom.** While an accepted correction's report waits, the former report gets its note or alert only from its regular rechecks, after up to a day.

**Cause.** The predecessor is rechecked after its successor's last report, and `supersede_request` requests no recheck of its own.

**Not tried.** That request is one line. But the recheck would then come at a random time within 5 minutes, also before the correction's own message, so ordinary corrections would get retractions at
random. A fix should request it only once the successor's report is deferred or refused.

**Test.** `DISABLED_CorrectionSchedulesARecheckOfItsPredecessor`.
