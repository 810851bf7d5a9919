# `status` showed a pair without any share as lacking nothing

**Found by.** Two independent testers of the operator's tools (models).

**How it showed.** A new pair that could not reach the other servers was `ready`, and counted for `--min-serving-pairs`. A
missing share of a pinned, inactive version was not shown either. The runbook relies on that output before it gives up the
old pair.

**Cause.** Each server reported only the active versions whose records it had.

**Fix.** `status` compares the servers' lists of stored versions, which they already sent with their plan digests. Any
missing share gives exit code 1, and a pair counts as serving only with every version that is active anywhere. The new field
lists the inactive versions, so a server of 0.2.0, which lacks it, errs towards refusing.

**Cost.** `status` fails while a publication is on its way, and while one server cannot store a version.

**Test.** `test_status_fails_while_a_pair_lacks_shares_of_which_it_knows_nothing` in `tests/test_operator_commands.py`, which
fails on 0.2.0.
