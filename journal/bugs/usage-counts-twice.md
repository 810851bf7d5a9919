# A request counted twice after a takeover

**Found by** an independent tester of the promises (a model), with `usage_counts_twice_after_takeover`.

**Symptom.** One of two gateways was cut off from PostgreSQL for 10 s, and `usage` counted 36 to 40 requests for 20 scans. A crash did the same.

**Cause.** The client counted each result that arrived, also one whose lease the spool then found invalid.

**Fix.** A gateway counts in the transaction that stores the result. Each process has its own counters, as documents of the spool, so transactions of different gateways share no row. Every gateway
reports all of them for 7 days, which covers a process that has crashed. A restore changes the ids, since a server's higher count would hide the next requests.

[Canaries](../usage-counts.md) go into the same counters by the same transaction, with an index that makes a repeated transaction harmless. The reports have a fixed timer of 0.5 s, because
the duration of a commit may depend on its result. A gateway that shuts down reports once more.

**Rejected.** Counting in memory after the commit: a crash or a lost answer to the commit would leave the result uncounted. One counter per spool: all gateways would lock its row.

**Still open.** A gateway that is switched to another cluster does not report its last 0.5 s to the former one.

**Cost.** `requests` lags by up to 0.6 s, and a shutdown takes that much longer. A result's transaction has two more statements, and a gateway reads the spool twice a second.

**Test.** `src/gateway/spool/usage_counts_test.cc`, and `test_a_restarted_gateway_reports_the_counts_of_its_spool` in `tests/test_usage.py`.
`test_a_request_that_two_pairs_evaluate_counts_once` and `test_a_gateway_reports_no_usage_to_another_cluster` read the count at the moment of the result. They now stop the gateway first, and expect the same number.
