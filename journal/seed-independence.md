# The simulator's tests on other seeds

## Problem

CI runs the load tests on three seeds and the other scheduling tests on one. At least four were known to fail on others, which hid late scans, and made unrelated changes fail CI.

Every such fixture now adds `--gtest_random_seed` to its seed, and `bench/faults/run_test_seeds.py` runs each test on 16. No limit or workload changed.

## Results

Seeds 0 to 15, with the [deadline order](deadline-order.md). The first group ran before the pings were merged, and before a flood's due requests lost their tokens.

| Tests | Failing seeds |
|---|---|
| `Capacity...`, `Burst...`, `Publication...`, `LongerRoundTrip...`, `FluctuatingJitter...`, `ShortPauses...`, `...InsteadOfExpiring`, `RestartedPair...`, `SupplyContentionTest`, both earlier tests of an outage during a flood, `LiveScansWithAPoolOfTwo...`, `RecoveredPair...`, four of `SlowModelTest` | None |
| `BacklogAboveTheSpareCapacityWaitsBehindNewRequests`, 4,096 scans per mask | **4, 8, 14** |
| `HasTheBundlesOfAStudyBesideAPoolThatCouldFillTheMemory` | **8 of 16** |
| `StartOfAFlood...`, `OverloadOfASlowFollower...`, `...EndsShorterDeadlines...`, `FloodThatSaturates...`, both of the fast link, `FloodYields...`, three placement tests | None |
| `ThreeTimesCapacity...`, one mask per scan | **10, 14** |
| `PausedPairIsNotMistakenForASlowOne`, one mask per scan | **11** |
| `OtherPairsTakeOverAtOnceOnDemandAndLaterWithoutAny` | **6** |
| `ModelIsServedBesideAFloodWithOneRunningScan` | **6 of 16** |

Not run on 16 seeds, for lack of cores: the load tests with three or four pairs, the tests of slow pairs and hosts, most placement tests, and most of the fleet model's.
The earlier policy did not run on these seeds, so it is not known which of the failures are new.

## Fixed

- `Capacity...` had lost a request on 1 of 24 seeds. Short deadlines now get their turn.
- An attempt that failed in its request's last moments ended it without the outage as the cause. `...EndsShorterDeadlines...` failed on two of CI's three seeds once the order had changed.
- `...WithOneRunningScan` showed a [retry without a demand](bugs/retry-states-no-demand.md), and `OtherPairsTakeOver...` the [eviction of a placed model](bugs/placed-model-is-evicted-first.md).
- `PausedPair...` was wrong. On seed 11 only three scans arrived in its window, the paused pair's penalty was 0, and each tie between the two idle pairs went to the other. It now bounds the penalty itself
  after 3 s, and submits a study then, which two healthy pairs share. All three pass on 16 seeds.

## Open

| Test | What stands in the way |
|---|---|
| `...WaitsBehindNewRequests` | These seeds offer 4.8 to 5.0 of 5.9 scans/s after the cut, and the 90th percentile is 5.3 to 8.5 s. The backlog fills half of the slack, which the link needs to stay busy, so a burst has only the other half. Pausing the backlog after a new scan has waited was not tried |
| `ThreeTimesCapacity...` | 1.13 and 1.29 timely results per second, against a limit of 1.35, probably from the yielding before an overload is detected. Seed 10 also has a p99 of 3.25 s beside the flood |
| `HasTheBundles...` | Only two of the study's three scans find a bundle |

CI runs seed 8 of `...WaitsBehindNewRequests` and seed 10 of `ThreeTimesCapacity...` as expected failures.
The failing seeds move with the product: at c1d1eafb, the first passes on 4 and 14, and has a 90th percentile of 11.8 s on 8. `HasTheBundles...` now passes on seeds 1 to 15, so it has no expected failure.

## All tests, at the end of 0.4.0

`bench/faults/run_test_seeds.py` ran its 121 tests on seeds 0 to 15, once, on e3b37d6c. 111 pass on each seed. **Ten do not, so CI's seeds flatter them.** No limit or workload changed, and no fix was tried.

| Test | Failing seeds | The failure that was examined |
|---|---|---|
| `FloodOfSlowLinksLeavesTheOtherHospitalsTimely` | **14 of 16** | A p99 of 3.4 s |
| `NewScansOfFewPairsAreTimelyBesideTheBacklogOfAMinutesCut` | **11 of 16** | A p99 of 3.5 s, and 16.8 s for the slowest scan |
| `ItsFloodLeavesTheBundlesOfAnotherHospitalsStudy` | 1, 4, 11, 12, 14 | 156 of 160 scans are timely |
| `NoRequestExpiresWhileTwoOfThreePairsAreDown...` | 12, 14 | 4 requests expire |
| `NoRequestExpiresAfterACutOfTwoThirdsOfItsDeadline` | 12 | |
| `AThirdOfThePairsIsLostAtThePeak` | 11 | |
| `FaultEveryTwentySecondsKeepsTheTail`, without dealers | 7, 12 | |
| `ThreeTimesCapacity...`, one mask per scan | 10, 14 | |
| `...WaitsBehindNewRequests`, 4,096 scans per mask | 8, 11 | |
| `AFullPairGeneratesLittleMoreThanItsScansUse` | 6 | A ratio of 1.23, against a limit of 1.2 |

CI runs one failing seed each of the first, second, fourth, eighth and ninth as an expected failure.
