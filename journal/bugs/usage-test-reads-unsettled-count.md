# A test took an unsettled usage count as its baseline

**Found by** a full run of CI: `test_no_counter_log_line_or_usage_count_depends_on_the_bit` timed out once, while it waited for the count to rise by exactly one.

**Cause.** The test shared its gateway with the module's other tests, and a gateway reports its usage twice a second. The log shows two scans of earlier tests within 0.5 s before the test's first one, so its baseline could lack them,
and the count then rose by more than one. The servers' stored count was right: 14 requests for the gateway's 14 scans.

**Fix.** The test has a cluster of its own. Its scans, limits and assertions are unchanged, and an independent reviewer (a model) found it as strict.
