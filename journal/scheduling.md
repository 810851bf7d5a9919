# One scheduling mechanism

## Problem

On 64 real pairs, latency was fine until something was slow. A pair whose link fell to 50 Mbit/s kept scans for 19 to 23 s on an idle
fleet. One hospital's flood made 26% of the others' scans late, and after it 20 of 62 pairs got no scan for a minute. Admission had about
50 rules, most of them written for one scenario ([the limit](concurrency-limit.md), [overload](overload-shedding.md),
[backlog](outage-backlog.md), [routing](client-routing.md)). Shedding needed a deadline of at most 12 s, which only `load` had.
The old policy's last commit is b9cb7c4, and 4fadde9 replaces it. [Scheduling](../docs/internals/scheduling.md) describes the result.

## Options that a prototype rejected

A separate frame-level simulation, with exact estimators, chose the mechanism. Its figures:

| Option | Result | Chosen mechanism |
|---|---|---|
| A fair queue at the leader | It empties the pool in a flood: others' p99 3.05 to 3.27 s | 2.68 s |
| Paced starts | p99 3.14 s at 100 scans/s | 2.52 s |
| First in, first out on the link | 4.12 scans/s per pair | 4.74 |
| A second attempt at the predicted end, or after 1.2 s of silence | p99.9 3.07 s | 2.45 s |
| Cancelling the losing attempt | Saves under 0.1% of the traffic | |
| Random pairs; scan counts; probes; late binding | 106; 109; 111; 113 scans/s, the last for twice the uploads | 112 |

## What had to be added

The prototype was given the link's rate. The product must measure it, also where the leader sees no congestion. These steps ran on the
production classes (`simulated_load_test`, one pair unless stated, seeds 0 to 2). Each step was measured on the code of its time, so the gains do not add up.

| Step | Measure | Before | After |
|---|---|---|---|
| The rate is measured from scans' progress along their idle profile, and falls only while they wait | Slow follower at 3 times the capacity: timely results/s | Not run | 3.5 (seed 0) |
| Only the younger scans' *additional* delay counts as waiting, and a sample without waiting counts 1.25 times | Round trip 30 to 70 ms: p99, s; refusals | 7.1, 8.0; 6, 1 (two seeds) | 3.5 to 3.6; 0 |
| Hospitals that are refused despite a token share the rate equally | All hospitals at 3 times the capacity: refusals of the 9 quietest, of about 40 | 18 to 25 | 4 to 6 |
| | The same: timely results/s | 3.7 to 3.9 | 4.7 to 5.3 |
| Tokens return in bytes at the current rate, and admission leaves 0.1 s for the messages | 4 pairs, 15 s after a cut of 20 s: p99, s | 2.1 to 5.8 | 2.2 to 2.3 |
| A request that an outage made late is live again in the second half of its deadline | The same cut: expired requests (seed 0) | 24 | 0 |
| A cold pair assumes an idle latency of half the target, and the order of reports rotates | A flood from a cold start: others' p99, s (seed 2) | 4.6 | 2.4, with the second step |
| Running scans defer at most half of the pool's orders | 40 scans/s on a tenfold link from a cold start: p99, s | 3.3 to 7.7 | 2.2 to 2.9 |
| A cost within 0.1 s of the lowest counts as equal | Scans of a recovered pair in 35 s, of 17 (seed 0) | 7 | At least 8 |

Wrong guesses:

- **Any delay against the idle profile is queueing.** A longer round trip then pulled the rate down to the throughput, the backlog stayed above
  the spare limit, and late scans starved on a half-idle link.
- **A token every four scan times is fair.** Forty hospitals hold ten times the pair's rate in tokens, so admission became a race. Counting only
  hospitals that had taken a token did not help (21 to 19 of 37 quiet scans served), because the losers took none.
- **Every late request can be promoted, until one has expired.** Timely results in an overload fell from between 4.3 and 5.0 to between 3.4 and 3.8 per
  second, and the backlog of a cut lost 17 requests instead of 19. Dropped.
- **An idle pair needs no reserve.** Its report then offered three slots, of which the leader honoured one, and the refusals made the client back off.
  It now offers one.

Late scans go oldest first, not newest first as in the prototype, since newest first lets an outage's oldest requests expire. Those that became late
within the last target's duration still go before the rest. A client that waits sends probes, because a leader that is sent nothing neither loads a version nor names a cause.

## Old and new policy on the same seeds

`simulated_load_test`, seeds 0, 1 and 2, with equal arrivals. The old policy ran at 1718b74. K is `scans_per_weight_mask`.

| Case | Measure | Old | New |
|---|---|---|---|
| 5 scans/s | p99, s | 5.73, 6.28, 3.26 | 4.26, 5.02, 2.76 |
| One hospital floods | Others' p99, s | 2.66, 2.77, 2.64 | 2.58, 2.54, 2.48 |
| | The same with K = 1 | 4.29, 3.91, 3.12 | 2.74, 2.69, 2.76 |
| | Timely results/s | 5.64, 5.44, 5.64 | 5.89, 5.76, 5.89 |
| All hospitals at 3 times the capacity | Timely results/s | 5.38, 5.53, 5.11 | 5.38, 4.89, 5.27 |
| | The same with K = 1 | 2.20, 2.31, 2.24 | **1.76, 1.96, 2.07** |
| | Time to a refusal, s | 0.3 | **The deadline** |
| A slow follower in an overload | Timely results/s | 3.77, 3.77, 3.70 | 4.10, 4.27, 4.07 |
| Round trip of 70 ms | p99, s | 3.84, 3.39, 3.82 | 3.60, 3.77, 3.58 |
| Short pauses | p99, s | 5.00, 4.94, 3.75 | 4.22, 4.93, 3.36 |
| Tenfold link, cold | p99, s | 1.84, 1.89, 1.96 | **2.86, 2.59, 2.24** |
| 4 pairs, 15 s after a cut | p99, s | 6.42, 2.23, 2.58 | 2.41, 2.24, 2.11 |
| Cut of 20 s at 4.5 scans/s, deadline 30 s | Expired of about 270 | 0 | **About 20**, before the last two steps |

The last row is the mechanism's price: the old policy made every new scan late to save the backlog. The old policy is not separable from its
leader, so it has no figures for 64 pairs in the fleet model.

## Each part's gain

The fleet model, with one part removed from the product's code.

| Part | Case, without dealers unless stated | Measure | With | Without |
|---|---|---|---|---|
| Second attempts | 64 pairs, a fault every 20 s, 20 seeds | p99.9; slowest, s | 2.65; 4.12 | 3.73; 13.15 |
| Their trigger on lag | The same | The same | 2.65; 4.12 | 2.98; 9.07 |
| The penalty in routing | The same | The same | 2.65; 4.12 | 2.83; 4.22 |
| No second attempt on a pair with a penalty | 16 pairs all gain 40 ms, 8 seeds | Slowest, s; refused | 3.90; 0 | 31.95; 201 |
| Tokens | A flood on 16 pairs, 20 seeds | Others' p99, s; refused | 2.50; 0 | 4.20; 393 |
| | With dealers, 8 seeds | The same | 2.30; 0 | 3.62; 17 |
| The reserve | A flood on 16 pairs, 20 seeds | Others' p99, s; results/s | 2.50; 28.2 | 4.25; 30.6 |
| The bulk class | After a cut of 10 minutes, 2 seeds | New scans' p99, s | 2.30 | 104 |
| Backoff after a bulk refusal | The same | Attempts per result | 3.4 | 12.4 |
| Counting the client's own attempts | 16 pairs with dealers at 92 scans/s, 8 seeds | p99.9, s | 2.30 | 2.45 |

The model is a fluid. With dealers it reaches 98% of the link bound, where the frame-level prototype reached 92%.

## Real processes

ResNet-18 on a local cluster with a shaped link of 1 Gbit/s and 30 ms, one run each. Other work kept the load average of the 32 cores between
110 and 184, so these are upper bounds. The runs had a niceness of -10, which did not shield them. Every result was exact.

| Case | Result |
|---|---|
| One pair with dealers, 4.5 scans/s for 120 s | 542 of 542; median 1.92 s, p99 2.74 s |
| One pair without dealers, 0.69 scans/s for 170 s | 117 of 117; median 2.94 s, **p99 4.99 s**. Scans that ran alone took 2.0 to 3.2 s, against 1.8 s on free cores |
| The same at 0.63 scans/s for 100 s, both policies at the same time | New: median 3.74 s, p99 6.64 s. Old: 3.85 s and 5.23 s |
| Two pairs with dealers. One hospital floods with 26 scans/s, and the others send 4, the busiest two through gateways | The others: 205 of 205, **p99 3.09 s**, slowest 3.15 s. 11.1 results/s. Old policy, without gateways: 2.90 s, 3.40 s and 11.1 |
| The same cluster at 2 scans/s. One follower is stopped for 150 of every 170 ms | 89 of 89, slowest 2.45 s. The slow pair returned none of the later scans. Old policy: 10 late, slowest 10.87 s |

## Replaced tests

All load and routing tests now run on three seeds, each of which must pass, with live scans instead of random priorities. Unless listed,
a test keeps its limits. **Bold** marks a check that is weaker, because the behaviour has changed.

| Old test or check | Replacement |
|---|---|
| `ThreeTimesCapacity...`: 90% of refusals within 1.5 s | **All refusals within the deadline and 0.2 s.** Requests now wait. The same holds for the `overload` scenario of `bench/faults/run_scenarios.py` |
| The same: the limit is at most 18, which allowed 31 running scans | At most 21 running scans |
| `FluctuatingBandwidth...KeepsTheLimitBounded`: the limit is at most 36 | `...KeepsTheRunningScansBounded`: at most 36 scans |
| `LimitAdaptsToALongerRoundTrip` | `LongerRoundTripCausesNoRefusals`, unchanged |
| `BacklogAboveTheSpareCapacityDelaysNewRequestsInsteadOfExpiring`: no miss with a deadline of 30 s | `...WaitsBehindNewRequests`: **no miss with 150 s**, all results by 90 s, and new scans' median within 3 s. The old test fails: see above |
| `PauseDoesNotLowerTheRunningScanLimit` | `PauseDoesNotLowerTheEstimatedRate`, which also allows no penalty |
| `DeadlineRefusesWithoutOverloadShedding`; `QueuedAttemptOfARetiredVersion...` | Renamed. The request waits in the client, and the mutant `no_deadline_refusal` changes the client |
| The mutant `no_refusal` on `EmptyPool...` | On the new `SupplyOutageIsTheCauseOfEveryRefusal` |
| `ConcurrencyLimiterTest` (4 tests) | `LoadTrackerTest`: the profile, a slow model's target, and the rate |
| `LatencyHistoryTest` (3) | `LagBecomesAPenaltyThatDecays`, `PauseOfTheLeaderIsNoLag`; `SlowPairIsAvoidedUntilItRecovers` is unchanged |
| `FairQueueTest` | `TokensReturnAt...`, and `RouterTest.SpareCapacityGoesTo...` for the order |
| `RetryBudgetBoundsAttemptsUnderOverload`: at most 532 attempts for 400 requests, refused within 1 s | `OverloadCausesOnlyProbes...`: at most 40, refused **at the deadline**. The fake pair now reports its empty pool |
| `InterruptedRequestOutlastsItsAttemptLimit...`: at most 11 attempts in 10 s | `...IsRetriedAsBulkUntilItsDeadline`: **at most 45**, with a deadline of 60 s, against a pair that reports capacity and refuses |
| `MovesAQueuedAttemptOnlyToAPairWithSpareCapacity` | `WaitsUntilAPairReportsABundle`, `LaggingScanGetsASecondAttemptOnly...` |
| `UsesASlowPairOnlyForTheExcessLoad` | The same split, with the cost in seconds |
| `OtherHospitalsNeedNoSlotDuringAFlood`: all 40 of the flood's attempts finish | `...AreAdmittedAtOnceDuringAFlood`: the same latency, and **3 to 15** of them. `BurstIsDelayedAndNotRefused` covers the rest through a client |
| `FloodingHospitalDoesNotDelayAnother` | The same 500 ms, which **may include retries** |
| `InvalidDeadlineAndUnknownVersionAreRefused` | `UnknownVersionIsRefused`. An attempt has no deadline |
| `FramesCountAgainstThePartnersSilence`: timeout 100 ms, heartbeats every 400 ms | 50 ms and 100 ms, the new interval |
| Server tests that sent raw attempts in a burst, or to a new session | They wait for a report of capacity, repeat a refused attempt within the old 5 s, or set a target of 60 s. The exactness test sends its 30 scans in threes |

## Review of the replaced tests (model-written)

A model that wrote none of the reviewed code compared the fault, load, admission and client tests with those of 422826b. It ran the
old form of a loosened check where that still compiles. Load figures are from `simulated_load_test`, seeds 0 to 2 unless stated.

| Change | The old form on the new code | Verdict |
|---|---|---|
| Refusals come at the deadline, also in `RetryBudget...` | Not run | Required: late scans wait at the client. The bench scenario checks the 90th percentile, as before, and not every refusal |
| `BacklogAbove...`: a deadline of 150 s | With 30 s, 17, 16 and 13 of about 270 expire. With K = 1, 10, 0 and 0 | **A regression**, see below. The new scans' check now uses the 90th percentile instead of the median. Their p99 is 29.1, 2.4 and 2.4 s |
| `InterruptedRequest...`: 45 attempts and a deadline of 60 s | 30 attempts with 60 s, and 52 with the old 30 s. The old limit was 11 | **A regression**, which the longer deadline partly hid. A new test keeps 30 s and bounds the attempts |
| The flood's raw attempts: 3 to 15 of 40 finish; retries within 500 ms | Not run | Required: a leader has no queue. Both latency limits are unchanged |
| A target of 60 s in three server tests | 499 of 500 scans; 4 of a burst of 12; `ServiceReturnsWithTheDealers` passes | Required in two, since a cold leader refuses a raw burst. Removed from the third |
| 30 versions within 8 MiB instead of 2 | Reserves 1.92 MB of an allowed 1.90. It also fails with 3 MiB | Required, since plans now count, but 4 MiB suffice. Now 4 |
| The scan that barely fits has 3 MiB; residual models without dealers have twice the memory | Not run | As strict. The peak must stay below 2 MiB, and the doubling concerns only the new mode |
| `ScanThatCannotFitInMemory...` lowers the limit at a restart | Not run | As strict: the same limit, message and time. Publication now refuses that model |
| `link_rate_mbit_s` is the simulated link's rate | With the default, 60 times too high, 89 of 90 load and routing tests pass. The other has a p99 of 3.42 s. The next mask delays a scan by 0.36 s, and 0.22 s are allowed | Required by pacing. **An operator with a slower link who keeps the default loses that isolation**. The changelog has the upgrade step |
| `BurstIsDelayed...` with K = 1: the slowest takes 1.25 times the fastest, instead of over 3 s | Seed 0, the old test's only seed, passes with 6.8 s | A precondition, not a promise. Restored for seed 0 |
| The dispatcher's timeout test waits 2 s longer | Passes | Restored |

The checks of `tests/faults` with dealers keep their rates and limits.

### Misses

[Offers of spare capacity](spare-capacity-offers.md) have since replaced promotion and the backoff, and resolve these three.

- **A short deadline after a cut.** A backlog above the spare capacity must expire or delay new scans. With 30 s, promotion does both: 5 to 6%
  expire, and new scans get 2.3 to 2.7 timely results per second, against 3.8 to 4.3 with 150 s. The old policy lost none. A gateway is
  not affected before its own timeout, since it submits an expired request again.
- **A promoted request has no backoff.** It is repeated after each report that offers capacity. Giving it the bulk backoff cut 52 attempts
  to 28, but raised the p99 of `CutBetweenRegionsOnlyDelays...` to 5.2 and 4.0 s on seeds 0 and 2. Dropped.
- **`CutBetweenRegionsOnlyDelays...` depends on its seed.** It fails on 2 of the 9 further seeds 3 to 11, with a p99 of 5.7 and 4.4 s. Before
  the link was paced it failed on 3.

### A gateway's new scans waited behind its backlog

The spool leased each sender's live requests oldest first, so the client never saw a new scan until the backlog had started. The fleet model has no
spool, and could not show this. Requests older than the default target now form a queue of their own. It ranks after the timely queue of its
priority and before the next priority. Order alone is not enough: late requests may hold their slots for 30 s while they wait for spare capacity, so
18 slots per pair are closed to them. The age follows from `due_us`, so the spool's format is unchanged.

| `DispatcherTest`, with a fake pair that takes 1 s | Before | After |
|---|---|---|
| `NewScansPassTheirSendersBacklogAfterACut`: 400 requests wait for 120 s | No result within 2.3 s for any of the 4 new scans tried | 1.00 s for all 10 |
| `LateScansWithoutSpareCapacityLeaveSlotsForAStudy`: scans started, of 3 | 0 | 3 |

The price is that one sender's backlog has 18 scans in flight per pair instead of 34, and backfill has 16. Its drain time on real pairs was not measured.

## The policy in full

As of `8d5ae15f`.

1. Every 100 ms, each leader reports its *idle latency* (its fastest scan), its *backlog* (the time that the running
   scans' remaining bytes will take) and its *penalty* (by how much recent scans lagged).
2. The client sends the scan to the pair with the lowest sum of the three, to which an empty pool adds 0.1 s. It is connected to 4 random pairs, plus one
   per 2 open requests, and replaces the costliest one each second. An idle latency or a penalty expires 20 s after
   its last scan, so a recovered pair is tried again.
3. The leader admits it by its class, if it has a bundle and memory. Scans that arrive together share a batch of up to
   `max_batch_scan_count`.
4. The client starts a second attempt on another pair, with fresh shares and the same version, if a server is silent for
   0.3 s. It also does if the scan lags by that much, and at its recent speed would miss the target and lose to a new attempt, or if only that pair's shares take over 1 s to arrive. The
   first result counts. If all pairs are that slow, or none has spare capacity, a lagging scan gets no second attempt.
5. A client whose scans wait tells the leaders. They offer their spare capacity to one client after another: urgent scans
   first, then expiring ones, then new ones, then the *backlog of requests*, oldest first, and backfill last. Every fourth offer rotates among the hospitals with
   late scans, so no flood starves them. Once a version has waited for 1 s behind other versions' scans, their offers pause until it has started one.
6. A request that would expire goes first. While any is *expiring*, each client with a request past 15 s and half of its deadline
   starts no newer live scan before it. That makes those hospitals' new scans late. Urgent scans do not wait. A client whose backlog
   outlasts two deadlines of this, as in a flood, puts its new scans first again until the backlog is gone.
7. While three or more hospitals have expiring requests, the new live scans of all hospitals wait too, and the pair serves the oldest first. The leader ends
   this after four times the age of the youngest of those requests, and starts it again only once the backlog is gone. Neither rule
   holds a request whose deadline is at most 15 s.
8. Once a client's scans have been late for 15 s outside an outage, and none of them has started for 3 s, the oldest goes before its new scans, as a live scan.

| Class | Scans | Admitted if |
|---|---|---|
| Live | Urgent and live scans, until they are late | The hospital has a token and the scan will meet the target, or there is spare capacity |
| Bulk | Late urgent scans, then late live ones, then backfill | There is spare capacity |

| Term | Meaning |
|---|---|
| Target | The model's entry in `model_latency_targets_s`, or else `latency_target_s`. It is at least 1.3 times the idle latency. Give a slow model twice that latency or more, or one scan of a flood leaves no slack for other hospitals' scans of it |
| Late | Older than the target. While other late scans wait, as soon as it cannot meet the target on spare capacity |
| Backlog of requests | Live requests that have waited for an outage of all pairs, or for 15 s and two targets. Unless one is expiring or within 15 s of its deadline, they and backfill leave new scans the last 9 bundles, or half of a smaller pool, except for one after a target without any scan |
| Expiring | Not backfill, older than 15 s, and past half of its deadline, or 85% if it has waited for an outage of all pairs. From 93% it is live again. A gateway's deadline is the request's timeout |
| Upload window | The unanswered shares that a client may have at one pair: 512 KiB, or 128 KiB for late live scans and backfill, plus what the pair accepted in the last 0.5 s. Of the pairs whose last answer took over 1 s, those bulk scans use at most 4 at a time. A live scan waits for a window rather than use a pair that is 0.3 s slower, unless that window's shares have had no acceptance for 0.5 s. Further scans wait in the client, in their order, and ask for no offer |
| Token | A hospital has 3 per pair, and each of its live scans uses one. They return at a quarter of the pair's rate, or at an equal part of it if more than 4 hospitals compete. While the pair lacks bundles, its rate is that of its admissions |
| Spare capacity | The backlog with the new scan is at most half of (target - idle latency), and a busy pair keeps the bundles and memory of 3 scans for live ones, less the scans that it finishes per 100 ms if it runs ten or more |

A client whose scans wait also sends one probe per second. The leader refuses it with the cause, and counts that refusal.
Without `interleaving`, a pair holds at most three batches, whatever their latency.

### Slow models

Until a pair has measured a version, it takes the idle latency from the version's flights and bytes on the cluster file's link. That gives
the version's *planned target*. A model whose planned target is at least twice another's is *slower*, and gets what the faster one's live scans leave:

| Resource | The slower model |
|---|---|
| Link and workers | Its scans go last, for three times the *excess* of its planned target over `latency_target_s` |
| Generation | It has one open order. While the faster one's pool is below three quarters, it gets a tenth of the supply's time and runs one scan |
| Pool | It has its own slots, in the memory that the faster one's leave |
| Memory | From its second scan and bundle on, it leaves enough for the faster one's pool and two studies |

Timeouts grow with the excess: a server's drain by twice that time, an accepted attempt's by three times, and an activation's wait by ten times.
A deadline limits only the wait for capacity. For a target above 50 s, also raise the gateway's `http.synchronous_timeout_s`.

### Model updates

| Step | How it yields to scans |
|---|---|
| Upload, or a copy between servers | While scans run, a server takes an eighth of `link_rate_mbit_s`. It checks and stores the share on a thread of its own |
| Prefill | A published version gets a weight mask and 2 bundles, as background traffic, if that leaves the memory for a study |
| Activation or rollback | The command waits until 7 of 8 pairs have bundles for one study and one second of their load, for at most 30 s, or more. The previous version serves meanwhile, and gives up half of its pool if memory is short. A pair whose follower has lost the share is not waited for after 5 s. A pair whose `memory_limit_mib` cannot hold both weight masks switches unprepared, and its first scans are late |

### Simulated fleet

`build/release/bin/fleet_model_test` runs this policy code for 40 hospitals with studies of 1 to 3 scans, and CI asserts
its targets. The model has no frames, packets or cores, so its loaded pairs are faster than real ones.

All cases use ResNet-18. These have a fault every 20 s and one rollback, and the times are in seconds:

| Case | Seeds | Without dealers: p99.9 | Slowest | With dealers: p99.9 | Slowest |
|---|---|---|---|---|---|
| 64 pairs at 20 scans/s | 20 | 2.60 | 4.15 | 2.08 | 3.35 |
| The same, round trip of 10 ms | 4 | 1.62 | 2.42 | 1.05 | 2.55 |
| The same, 80 ms | 4 | 5.58 | 8.25 | 5.30 | 7.12 |
| 200 Mbit/s, at 8 scans/s without dealers | 4 | 4.00 | 4.88 | 2.73 | 3.62 |
| 256 pairs at 80 scans/s | 4 | 2.05 | 4.22 | 1.62 | 3.30 |

| Overload | Seeds | Measure | Without dealers | With dealers |
|---|---|---|---|---|
| 16 pairs, one hospital floods to 3 times the capacity | 20 | The others' p99, s | 2.40 | 2.20 |
| | | Results/s against the capacity | 102% | 99% |
| 64 pairs after a cut of 10 minutes | 20 | Time to drain, s | 143 | 34 |
| | | p99 of new scans from 15 s on, s | 2.30 | 1.95 |
| 16 pairs, 3% above the capacity for 10 minutes, no deadline | 4 | Median, s | 2.00 | 2.02 |
| | | Slowest, s | 171 | 466 |

## Details as of 0.4.0

1. Every 100 ms, each leader reports its *idle latency*, its *backlog* (the time that the running scans' remaining bytes
   will take) and its *penalty* (by how much the pair is [slower than usual](../docs/internals/scheduling.md#slow-pairs)).
2. The client sends the scan to the pair with the lowest sum, to which an empty pool adds half of the target's slack.
   It is connected to 4 random pairs, and to more under load. While it has requests or a slow pair, it exchanges the
   costliest one every second.
3. The leader needs a bundle and memory. It admits an urgent or live scan if its hospital has a *token* and the scan
   will meet the latency target. A hospital has 3 tokens per pair, which return at a quarter of the pair's rate, or at
   an equal part if more hospitals compete.
4. Any other scan, including backfill and a scan that is already *late*, needs *spare capacity*: the backlog stays
   within half of the target's slack, and bundles and memory remain for 3 live scans.
5. Leaders offer spare capacity to the waiting clients, in the [order of their requests](../docs/internals/scheduling.md#late-requests).
6. If the attempt [may miss the target](../docs/internals/scheduling.md#slow-pairs), the client starts a second one on another pair, with fresh
   shares. The first result counts.
