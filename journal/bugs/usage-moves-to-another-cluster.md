# A gateway reported a trial cluster's usage to production

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** After a reload with production's file, `usage` there had 32 requests for 2 attempts.

**Cause.** A client sends its counters of the last 7 days to every server that it connects to.

**Fix.** It drops them when a reload names another cluster, by the rule that lifecycle records use.

**Cost.** If all leaders' addresses change in a file without signed pairs, the gateway no longer repeats its earlier counts.

**Test.** `test_a_gateway_reports_no_usage_to_another_cluster`.
