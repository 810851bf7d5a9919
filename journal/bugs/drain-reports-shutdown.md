# A running server logged that it had shut down

**Found by** an independent tester of earlier fixes (a model).

**Symptom.** After a [restore of ledger records](ledger-lost-with-both-disks.md), both servers logged "no session: the server has shut down", and refusals said that it was shutting down.

**Cause.** That restore drains the session, and a drain had one fixed reason.

**Fix.** The caller gives the reason. **Cost.** None.

**Test.** `test_a_pair_that_loses_both_ledgers_gets_them_back_without_a_failed_attempt` also reads the logs, and fails without the fix.
