# An empty or failing disk gave a partner more guesses

**Found by** [the review of the dealer-free mode](../two-party-review.md) (a model). [The first fix](forgotten-failed-check.md) left it open.

**Symptom.** A server that had refused its partner after three failed OT checks admitted it again on an empty disk. A crash with a failing disk lost the last failure.

**Cause.** The only record was a file on that disk.

**Fix.** After a failure and at its start, a server without dealers exchanges its checks with the next eight servers of its operator, and starts no session until each has answered or timed out.
It repeats that every 5 s while its partner has any check. The checks are a set in which an entry only moves from failed to cleared. A restored failure gets its file in `failed_checks` again, so the
operator's command is unchanged. A second directory records that the file existed, which tells a deletion from an empty disk.

**Rejected.** Gossip in the model store's rounds: a copy would follow the next session, and a restarted server would not know whom to ask. Refusing sessions until a holder answers: one surviving pair must serve.

**Limit.** A single pair, or one that reaches no holder, has only its disk, and writing before the check does not help. Take two histories with the same writes up to a check. In one the check fails, the disk refuses the record,
and the server crashes. In the other the server crashes before the outcome. Their disks are equal, with or without a marker, and only the partner knows the difference. So a rule counts both or neither. A generating pair always has a check in progress,
so counting both stops a pair for good after three ordinary crashes, against the promise of recovery. A higher limit for markers gains nothing: without them, each forgotten failure already costs the partner a crash with a failing disk.
An empty disk likewise equals a new server's.

**Cost.** Beside an unreachable server of its operator, a pair without dealers starts its first session 1 to 2 s later.

**Test.** `FailedChecksAndTheirClearingSurviveEmptyAndOldDisks` and `AnotherServerKeepsTheFailedCheckOfACrashWithAFailingDisk` in `tests/simulation/generation_test.cc`.
`FailedCheckSurvivesACrashWithAFailingDisk` stays an expected failure.
