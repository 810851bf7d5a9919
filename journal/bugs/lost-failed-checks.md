# An empty or failing disk gave a partner more guesses

**Found by** [the review of the dealer-free mode](../two-party-review.md) (a model). [The first fix](forgotten-failed-check.md) left it open.

**Symptom.** A server that had refused its partner after three failed OT checks admitted it again on an empty disk. A crash with a failing disk lost the last failure.

**Cause.** The only record was a file on that disk.

**Fix.** After a failure and at its start, a server without dealers exchanges its checks with the next eight servers of its operator, and starts no session until each has answered or timed out.
It repeats that every 5 s while its partner has any check. The checks are a set in which an entry only moves from failed to cleared. A restored failure gets its file in `failed_checks` again, so the
operator's command is unchanged. A second directory records that the file existed, which tells a deletion from an empty disk.

**Rejected.** Gossip in the model store's rounds: a copy would follow the next session, and a restarted server would not know whom to ask. Refusing sessions until a holder answers: one surviving pair must serve.

**Still open.** A single pair, or one that reaches no holder, has only its disk.

**Cost.** Beside an unreachable server of its operator, a pair without dealers starts its first session 1 to 2 s later.

**Test.** `FailedChecksAndTheirClearingSurviveEmptyAndOldDisks` and `AnotherServerKeepsTheFailedCheckOfACrashWithAFailingDisk` in `tests/simulation/generation_test.cc`.
`FailedCheckSurvivesACrashWithAFailingDisk` stays an expected failure.
