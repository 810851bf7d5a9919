# A result without a range check could not be replaced

**Found by.** An independent tester of upgrades (a model), who got 0.017 for 0.252 from a spool of 0.2.1.

**Symptom.** A result that was stored before 0.3.0 has only a notice. A DICOM resend and a study both got that stored result again, until it expired.

**Cause.** Those releases did not compute the range bit, and every equal submission is a replay.

**Fix.** An equal DICOM resend of such a result gets a new request, which supersedes it. A study submits the scan again under a second key.

**Open.** Without a resend, the stored scores are still delivered and returned, with the notice. They cannot be checked, since the spool deletes an input when its
request ends. An upload's idempotency key keeps its first result, as promised.

**Rejected, and not built.** Holding every such report until a resend. It would delay STAT findings indefinitely at an upgrade, while
[the measurements](../out-of-range-result.md) found 5 misses in 2,952 results for models of 0.1.0, and none in 2,385 for later ones.

**Failed attempt.** `0829c830` retrieved the image by C-GET before such a report, and submitted it like a resend. That replaced the report of 0.2.0. But it read the missing range bit from a copy of the record
without its result, so it resubmitted every report's image, even a cancelled one. Its author had run only the upgrade tests; `test_record_check.py` showed it, and it was undone. A next attempt must take
`is_range_unchecked` from the leased report, and keep a cancellation.

**Cost.** One more evaluation and report for each such resend.

**Tests.** `test_stored_result_without_a_range_check_is_evaluated_again`, and `test_report_of_0_2_0_has_a_range_check`, whose second case is an expected failure.
