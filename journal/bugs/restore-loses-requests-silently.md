# A restore lost confirmed requests silently, or changed an outcome

**Found by.** An independent tester with a record of clients' requests (a model), with `restore_loses_scan_and_changes_outcome`.

**Symptom.** After the documented restore, a confirmed request answered 404, and nothing listed it. One that had succeeded showed `failed`.

**Cause.** Only the spool knew what had been confirmed.

**Fix.** [The request log](../request-log.md).

**The script.** It demands `succeeded` for both requests, and so the lost results themselves, which no copy has. With the fix both answer 410.
`tests/test_lost_requests.py` replaces it: no confirmed request answers 404 or shows another final status.

**Tests.** That file, on both databases, and the former expected failure `test_restored_request_that_had_succeeded_never_shows_failed`.
`test_move_keeps_the_mark_of_a_restore` expected `failed` with a remark for such a request, and now expects 410.
