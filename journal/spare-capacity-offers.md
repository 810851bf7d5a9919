# Offers of spare capacity

## Problem

Late requests [wait in the clients](scheduling.md), and every client saw the same spare capacity and raced for it. So each got an equal part,
whatever its requests' age or priority. After a cut, the busiest hospital's oldest requests expired while younger ones were served, and one
hospital's backfill competed with another's urgent scans. A rule hid the first effect: a request that an outage had made late became live again in
the second half of its deadline. That *promotion* made new scans late on 2 of 12 seeds of `CutBetweenRegionsOnlyDelays...`, and gave one
request 52 attempts in 10 s.

## Options

The fleet model without promotion: 4 pairs at 12 scans/s, a cut of 20 s, a deadline of 30 s, and 40 seeds with about 28,800 requests.

| After a refusal, the client waits | Expired | Attempts per result |
|---|---|---|
| Not at all | 619 | 4.63 |
| 0 to 1 s, as before | 742 | 2.00 |
| 1 to 2 s | 973 | 1.52 |
| That, divided by its number of requests | 526 | 2.67 |
| In proportion to the time until the deadline | 222 | 1.89 |

| The leader makes offers | Expired | Attempts per result |
|---|---|---|
| By age, and no hospital gets two in a row | 10 | 1.60 |
| By age, and every fourth rotates among the hospitals | 45 | 1.54 |
| **The same, and an outage's last seconds are not "recent"** | **0** | 1.64 |

No backoff gives an order across clients, so the leader has to. A client states its next request's priority and age, and each report tells it how many
scans it may send. An offer reserves nothing, and admission does not check it, so a lost or stale one costs one report interval.
"No two in a row" lost although it expired fewer, because two floods could then starve a third hospital.

| Measure | Race and promotion | Offers |
|---|---|---|
| `CutBetweenRegionsOnlyDelays...`, production classes, seeds 0 to 11: failing seeds; new scans' highest p99, s | 2; 5.7 | 0; 2.39 |
| Attempts in 10 s against a pair that reports capacity and refuses | 52 | At most 11 |
| 64 pairs after a cut of 10 minutes, without dealers: attempts per result; drain, s | 3.36; 139 | 1.32; 138 |

The price is one message type, and up to 0.1 s for a live scan without a token while others wait.

## Where the backlog and new scans conflict

One pair serves at most 5.9 scans/s in `simulated_load_test`. A cut of 20 s at 4.5 scans/s leaves 90 requests, and with a deadline of 30 s the last
one expires 30 s after the cut. In that time the pair serves 177 scans, of which 135 are new. So 48 requests must expire, or as many new scans
must wait. The old policy made all new scans late, and promotion lost 13 to 17 requests and made new scans late too. Late scans now use only
spare capacity, so they expire: 47 per run in the fleet model. A gateway submits them again. With studies at that rate, new scans have a p99 of 7.7 s during
the drain, against 24 s in a race and 4.0 s without any cut.

Four pairs at 12 scans/s have 11 to spare, which serve 260 requests in 24 s. There is no conflict, and none may expire.

## Wrong guesses

- **A client that gets offers needs no probe.** Its expired requests then lacked the leader's cause, and a flood counted no refusal. A client now
  probes after 1 s without a refusal. A probe is never admitted, or 40 clients' probes would take the capacity between two reports.
- **A refused bulk request can wait 1 s.** The losers of a restarted pair's first report then expired. The delay doubles from 0.1 to 2 s.
- **A demand can end with the next update.** Each served client then wasted one more offer: a cold fast link had a p99 of 3.01 s instead of 2.74.
- **A flood keeps its tokens beside the spare capacity.** It then took reserved bundles, and another hospital's scan took 3.28 s (one weight mask per scan,
  seed 1). Every live scan now uses a token, which gives 2.79 s, and 2.27 instead of 2.33 s for the others' p99 on 16 modelled pairs.
- **Only the running scans count toward the spare backlog.** On 16 real pairs without dealers, a flood's first 10 s started 4 scans per pair at once, and the
  others' p99 was 3.26 s. The new scan now counts too. In the model that gives 2.45 instead of 2.48 s, and with dealers 2.20 instead of 2.27 s, at the same throughput.
- **A cold pair can assume that four scans fill its spare capacity.** Without dealers that is 235 MB/s, and the estimate falls only while scans wait. It raised the
  others' p99 to 2.65 s. Capped at `link_rate_mbit_s`, it gives 2.38 s.
- **Ties between equal pairs do not matter.** Every client dropped the lowest id from its subset, and in one of 20 seeds a pair got no scan for 70 s. Ties are now random.

## Replaced tests

| Old test and limit | New |
|---|---|
| `InterruptedRequestIsRetriedAsBulkUntilItsDeadline`: 6 to 45 attempts with a deadline of 60 s. `...AsLiveInTheSecondHalf...`: 23 to 72 with 30 s | `...AsBulkOncePerSecond`: 6 to 11 with 30 s, as in 0.1.0 |
| `OnlyAnOutageMakesALateRequestLiveAgain` | Deleted with its rule. `OfferAllocatorTest`, two `RouterTest`s and `NoRequestExpiresAfterACut...` (20 seeds) cover the replacement |
| `RestartedPairStartsExpiringBacklog...`: at least 6 results with a deadline of 20 s | **Weaker: 21 s.** With 20 s and one mask per scan, 5 succeed, since late scans no longer get the 3 reserved masks, which take 1 s to open. With 21 s, 7 do on each of 12 seeds |
| `LaggingScanGetsASecondAttemptOnly...`: none at a penalty of 1 s, one at 0 | None at 1 s, one at 0.8 s, on a pair with 0.9 s of slack. See [second attempts](second-attempts.md) |
| The mutants `reused_share` and `plaintext_share` | The same faults and verdicts, in the code that expands a seed |
| `BurstIsDelayedAndNotRefused`: a Poisson burst of 30, or 9 with one mask per scan, where two seeds needed only 1.25 times the fastest latency | Exactly 30 or 18 scans. None is refused, and the slowest takes over 3 s on every seed |
| `FastLinkIsUsedFromAColdStart`: p99 of 3 s with 1/64 of the default memory | The same p99 with **1/48**. New gates made the scaled model's bundles about 1/40 of ResNet-18's, so 1/64 held only 55 scans, and the p99 was 6.4 to 7.0 s. The load tests now also state their scaled link in the cluster file |
| `ColdPairHasSpareCapacityForAboutOneStudy`: 3 or 4 scans | Exactly 4 |
