# A changed pair id doubled `attempts`

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** After a reload had changed a pair's `id` and one server had restarted, 20 scans counted as 40 attempts.

**Cause.** A counter named its pair by the `id` at the server's start, so the two servers looked like two pairs.

**Fix.** It uses a hash of the two servers' names, which no reload can change.

**Cost.** None.

**Test.** `test_attempts_count_once_after_a_change_of_the_pairs_id`.
