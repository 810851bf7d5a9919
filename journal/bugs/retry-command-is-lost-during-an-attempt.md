# A retry command during an attempt was lost

**Found by.** CI, as a rare timeout of `test_only_a_correction_is_retrieved_and_a_contradiction_outlasts_a_refusal`.

**How it showed.** The test corrected the PACS and called `POST /v1/reports/retry`, as the manual says. The report did not arrive within 120 s.

**Cause.** The command skipped a leased report, although it counted it. An attempt that had begun before the correction then failed, and got its whole delay: up to
10 minutes, or forever after the 150th refusal. About ten other tests call the command once after a change, and had the same race.

**Fix.** The spool's state counts the commands, in an optional field. An attempt that is refused or deferred across an increment is due at once, whichever gateway makes it.
The failed test is unchanged.

| Option | Why it lost |
|---|---|
| Repeat the command in the test | An operator calls it once |
| End the lease | A successful attempt would not be recorded, and its report would be sent twice |
| A flag in the gateway's memory | Another gateway may make the attempt |

**Cost.** A command for one request also repeats the other attempts that fail at that time, once each.

**Test.** `test_retry_command_during_an_attempt_is_not_lost`, and `SpoolTest.RetryCommandDuringAnAttemptRemovesTheDelayOfItsFailure`.
