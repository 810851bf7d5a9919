# Requests that failed before a gateway's first scrape raised no alert

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** Five accepted requests failed right after a start that followed an outage of 15 minutes.

**Cause.** `increase()` saw a series that began at 5.

**Fix.** For 15 minutes after a start, the rule also reads the counter itself. A second tester (a model) showed the same gap in
`TwinferGatewayLacksModel`, the only other rule that alerts on a single event of a counter.

**Cost.** None.

**Test.** Two cases of `deploy/prometheus/rules_test.yml`, which fail without their rule's second term.
