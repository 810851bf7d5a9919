# A refused attempt had a queue time

**Found by.** A review of the resumption of sessions (a model).

**How it showed.** By reading: after a long cut, `queue_seconds` counted attempts that the suspension had refused, each with the whole cut as its time.

**Cause.** A resumed session still runs such an attempt's scan, on public values, and its acceptance observed the metric.

**Fix.** An attempt that has its answer observes nothing. It costs nothing.

**Test.** `ResumptionTest.RefusedAttemptHasNoQueueTime`.
