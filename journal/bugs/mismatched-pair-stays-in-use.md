# With one or two pairs, a failed canary only raised an alert

**Found by.** A review of the documents' stated limits (by a model).

**Symptom.** A gateway that knew that a pair's results had changed went on delivering them.

**Cause.** Only a majority could exclude a pair, so that a small fleet would stay available.

**Fix.** Every verdict excludes its pair. Of two pairs that differ, only the one that contradicts its own earlier result gets a verdict,
and otherwise both. A stored baseline no longer counts the vote of a pair with a verdict. That stale vote gave a correct pair the
verdict `mismatch`, which would now stop it.

**Cost.** A fleet of one or two pairs can be out of service at a gateway until a person readmits a pair. Accepted requests wait.

**Test.** `AMismatchEndsTheWrongResults…` and `TheBaselineOfAPairWithAVerdict…` in `src/client/canary_monitor_test.cc`. Two tests there
asserted that such pairs stay in the pool, and now assert that they leave it.
