# A test of a failover's explanation selected a request without one

**Found by** a full run of the system tests: `test_explanation_of_a_failover_has_both_attempts_and_no_result` failed once.

**Cause.** It pauses pair 0, sends 40 scans, and assumed that the request with the longest retries had first gone to that pair. In that run, it had first gone to pair 1, which did not accept that attempt. The product promises no such order,
and a gateway that has [noticed the silence](../slow-hosts.md) rightly sends no scan to the paused pair. The run's log does not show whether any went there.

**Fix.** The test selects among the requests that first went to the paused pair, and repeats the pause until there is one. It still requires the unaccepted first attempt, the result from pair 1, and the same output.
