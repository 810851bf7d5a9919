# A shutdown missed the refusal of a committed message

**Found by.** An independent tester of the clients (a model), with `shutdown_misses_late_refusal`.

**Symptom.** SIGTERM between `CA` and `AE` left a refused STAT message as delivered.

**Cause.** The shutdown also cancelled the connections that awaited an application's answer.

**Fix.** It cancels none that has an unanswered `CA`. A `CA` that races with the cancellation counts as no acknowledgement, so the message is repeated.

**Left.** A crash between the two still misses the refusal, as `test_crash_after_a_commit_acknowledgement_is_noticed` shows. Repeating each message with only `CA` after a restart would repeat every message of a receiver that answers only errors.

**Cost.** A shutdown takes up to 10 s longer after a `CA` without an answer, and up to 30 s more if a further message on that connection is unanswered.

**Test.** `ReadsTheRefusalOfACommittedMessageAfterACancellation`.
