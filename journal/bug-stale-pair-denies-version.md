# A gateway answers 404 for a version that only unreachable pairs have

**Found by.** An independent tester of the core (a model).

**Symptom.** A new request that names a confirmed version gets 404 instead of 503, while only a pair that missed the publication is reachable.

**Cause.** The gateway takes that pair's answer for the cluster's.

**Still open.** No fix was attempted. The answer could stay temporary until enough servers have denied the version.

**Test.** `tests/known_issues/stale_pair_denies_published_version.py`.
