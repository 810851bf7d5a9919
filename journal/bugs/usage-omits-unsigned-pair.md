# `usage` omitted an added pair that was not signed

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** With a cluster file from before the pair, the totals were too low and the exit code was 0.

**Cause.** The check compared only serial numbers of signed pairs.

**Fix.** A server's status names the servers of its cluster file, and `usage` fails if its own file lacks one.

**Cost.** One more field in the status, which older monitors ignore. After a pair's removal, `usage` fails until every server
has the new file.

**Test.** `test_usage_fails_with_a_cluster_file_that_lacks_an_unsigned_pair`.
