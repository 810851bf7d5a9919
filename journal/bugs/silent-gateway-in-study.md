# A silent gateway outlasted the outage timeout of a study

**Found by.** An independent tester of the clients (a model).

**How it showed.** With `--outage-timeout-s 5` and a paused gateway, the study still ran after 60 s.

**Cause.** The outage began only when a request had timed out, after 120 s.

**Fix.** A request that times out counts as outage for its whole timeout, which follows `--outage-timeout-s` from 30 to 120
s.

**Rejected options and cost.** A shorter timeout would take an upload, or a poll of 10 s, for an outage.

**Test.** `test_silent_gateway_ends_the_study_after_one_response_timeout`.
