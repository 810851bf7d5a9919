# A restore lost confirmed requests silently, or changed an outcome

**Found by.** An independent tester with a record of clients' requests (a model), with `restore_loses_scan_and_changes_outcome`.

**Symptom.** After the documented restore, a confirmed request answered 404, and nothing listed it. One that had succeeded showed `failed`.

**Cause.** Only the spool knew what had been confirmed.

**Fix.** [The request log](../request-log.md).

An independent tester of this fix (a model) found that a success that could not be repeated was not listed, which is fixed. It also found that
a gateway can evaluate a request that had failed before the gateway with that log entry has started. That is a known issue.

**The script.** It demands `succeeded` for both requests, and so the lost results themselves, which no copy has. With the fix both answer 410.
That tester agreed, also for `restore_command_meets_standby`, which expects 404. Its copies of both, which accept 410, hold.
`tests/test_lost_requests.py` replaces it: no confirmed request answers 404 or shows another final status.

**Tests.** That file, on both databases, and the former expected failure `test_restored_request_that_had_succeeded_never_shows_failed`.
`test_move_keeps_the_mark_of_a_restore` expected `failed` with a remark for such a request, and now expects 410.

A further copy of the script accepts 410 only for a request that `/v1/requests/lost` lists, and never without the restore. It holds.
