# `infer` took its own load for an outage

**Found by.** An independent tester of the clients (a model).

**How it showed.** With a deadline below a scan's latency, 36 of 40 scans were refused, 24 of them without a submission.

**Cause.** A scan that reached its deadline before the first success counted as an outage, although the pair was busy with
this run's scans.

**Fix.** A refused scan waits for the scans in flight. It is submitted again if one of them succeeds.

**Test.** `test_scans_behind_running_scans_are_submitted_again`.
