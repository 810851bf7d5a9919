# A server that kept crashing raised no alert

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** After 11 sessions in 2 minutes, only the partner's operator had an alert.

**Cause.** Each new process counts one session, so the counter never increased.

**Fix.** `TwinferNodeRestarting` counts the changes of `process_start_time_seconds`, for every kind of node.

**Cost.** Three deliberate restarts in 10 minutes also raise it.

**Test.** A case of `deploy/prometheus/rules_test.yml`, which fails with the rules of 0.2.0.
