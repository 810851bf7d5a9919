# A gateway answers 404 for a version that only unreachable pairs have

**Found by.** An independent tester of the core (a model).

**Symptom.** A new request that names a confirmed version gets 404 instead of 503, while only a pair that missed the publication is reachable.

**Cause.** The gateway takes that pair's answer for the cluster's.

**Fix.** A confirmed version is on two servers of each party. It is therefore unknown only once all servers of one party, or all but one, have denied it. A name without an
activation had the same mistake, and needs the same answers or those of a majority of the fleet. The first version took a majority of the client's pool,
which an independent tester (a model) defeated with 7 of 15 pairs (`OnlyAMajorityOfALargeFleetDeniesAName`). The second waited for every queried server, so one paused
server turned a 404 into a 503 (`AServerThatHasJustBecomeSilentPreventsNoDenial`).

**Cost.** While two pairs are unreachable or have failed a canary, a mistyped version gets 503 after 6 s. In a large fleet, a mistyped name connects the client to all pairs for a while.

**Test.** `AModelIsUnavailableAndNotUnknown…` in `src/client/model_resolver_test.cc`, and `tests/known_issues/stale_pair_denies_published_version.py`.
