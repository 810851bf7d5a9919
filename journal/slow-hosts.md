# Slow hosts: pings and hedges

## Problem

On contended hosts the p99 was 3.0 to 4.3 s, also in a fleet that was 70% idle ([where the time goes](where-the-fleets-time-goes.md)). `bench/fleet/slow_hosts.py` shows the same on one machine:
3.59 s with release 0.3.0, and 84 of 1,542 scans late. A leader learned of a slow host only from a late scan, and forgot it after 20 s. A scan counted as lagging once it had lost 0.3 s and would miss at its present speed, when a new attempt was late too.

## Decision

1. **A ping passes between a pair's servers all the time**, through both event loops and a worker, at most every 25 ms. The time by which it exceeds its shortest round trip, averaged over 0.2 and 1.5 s, is the pair's *delay ratio*.
   Times the idle latency, that is the penalty. The lag of scans adds only what the pings do not explain, such as a lack of bandwidth. With a partner of 0.3.0 there are no pings, so all lag counts.
2. **A hedge starts while it can still be timely.** The leader reports what each scan still needs. The client adds the penalty, and up to ten times the delay that the best pair's noise does not explain. If that misses the target,
   it takes a pair that meets it, with spare capacity and a pool that is at least half full. The factor grows with the square of the slack that has passed, so a short pause early in a scan starts nothing.
3. **An overdue report counts as delay**, since a stopped leader reports nothing.
4. **An idle client exchanges a slow pair.** With 36% slow pairs, three of a client's four are often slow.

The backoff of the penalty's lifetime is gone. A pair that is slow in a way that no ping shows is still tried every 20 s, but the report of the remaining time gives that trial a hedge at once.
The policy has five constants more and one fewer, and none is for one scenario.

## Each change's gain

The fleet model got hosts that stall as the benchmark's do. Without pings and hedges it gives 3.62 s and 5.8% late scans, where the processes gave 3.59 s and 5.4%. Each column adds one change; all lack the backoff and the growing factor. The cells have late scans in %; p99 in s; attempts per scan.
24 pairs at 0.31 scans/s each, 100 seeds for the first row and 8 for the others:

| Slowness | None of them | Pings | Hedges | Idle exchange | Overdue reports |
|---|---|---|---|---|---|
| 20% of the time, episodes of 10 s, stalls of 0.1 s | 5.8; 3.62; 1.10 | 2.7; 3.30; 1.05 | 0.69; 2.92; 1.08 | 0.56; 2.90; 1.07 | 0.52; 2.90; 1.07 |
| Episodes of 60 s | 2.9; 3.42; 1.05 | 0.78; 2.88; 1.01 | 0.10; 2.42; 1.02 | 0.07; 2.40; 1.02 | 0.03; 2.33; 1.01 |
| Rare stalls of 0.4 s, for 60 s | 3.9; 3.42; 1.17 | 1.3; 3.10; 1.06 | 0.59; 2.92; 1.09 | 0.59; 2.92; 1.08 | 0.44; 2.88; 1.07 |
| Only the workers stall | 5.2; 3.58; 1.10 | 2.7; 3.30; 1.04 | 0.72; 2.95; 1.08 | 0.58; 2.92; 1.07 | The same |
| A quarter of the pairs has a slow CPU from the start | 4.2; 3.95; 1.00 | The same | 0.43; 2.05; 1.04 | The same | The same |
| All hosts mildly slow | 0.03; 2.80; 1.01 | 0.03; 2.75; 1.01 | 0.04; 2.77; 1.08 | 0.03; 2.75; 1.10 | The same |
| **Episodes of 3 s** | 9.6; 3.77; 1.18 | 5.8; 3.50; 1.11 | 2.6; 3.30; 1.21 | 2.1; 3.23; 1.20 | 2.0; **3.17**; 1.20 |
| **Stalls of 0.4 s** | 7.0; 4.08; 1.23 | 3.6; 3.60; 1.09 | 2.4; 3.50; 1.11 | 2.2; 3.42; 1.10 | 2.3; **3.40**; 1.10 |
| **35% of the time** | 16.7; 4.38; 1.22 | 8.8; 3.80; 1.12 | 4.5; 3.60; 1.21 | 2.9; 3.38; 1.17 | 2.8; **3.38**; 1.17 |
| **5% of the time, 12 pairs at 93% of their capacity** | 2.6; 3.67; 1.04 | 1.8; 3.42; 1.03 | 1.8; 3.48; 1.03 | 1.7; 3.42; 1.03 | 1.7; **3.45**; 1.03 |

Those 12 pairs without slow hosts have 2.50 s and 1.006 attempts. When 21 of 64 pairs lose power, the scans from 5 s later on have a p99 of 2.25 s with and without the changes.

## Real processes

`slow_hosts.py` on 7 to 12 of 32 Zen 4 cores, one run each and not alternated. Builds shared the machine, at load averages of 60 to 140. Every result was exact, and the last run had the most cores.

| Build | Pattern; seed; duration, s | p50; p99, s | Late | Accepted attempts per scan |
|---|---|---|---|---|
| 0.3.0 | Default; 1; 200 | 2.01; 3.59 | 84 of 1,542 | 1.12 |
| The first hedges | Default; 1; 200 | 2.03; 3.03 | 18 of 1,542 | 1.08 |
| A longer window for hedges | Default; 2; 200 | 2.05; 3.00 | 13 of 1,397 | 1.12 |
| | None; 2; 200 | 2.33; 9.92 | 452 of 1,397, one of them refused | 1.40 |
| The growing factor | None; 3; 150 | 2.04; 2.56 | 0 of 1,255 | 1.014 |
| | Default; 3; 150 | 2.08; **3.26** | 26 of 1,255 | 1.08 |
| | Default; 4; 200 | 2.01; **2.80** | 8 of 1,612 | 1.05 |

For 70 s of the fourth run, an acceptance took 1 to 3 s, probably because other jobs starved the whole fleet of CPU time. That stretch had up to 2.7 attempts per scan: the rule for silent servers has no limit.
In the sixth, 17 of the late scans came in the first 26 s, in which the median was up to 2.4 s.

## What failed

- **A fixed multiple of the penalty as the risk.** A fleet that is evenly noisy then had 1.1 to 2.1 attempts per scan, for no gain. The risk is now relative to the best pair.
- **Requiring the hedge to be timely at four times its pair's delay.** Ordinary noise then closed the window about 0.3 s early. The model showed that only after it got noise of 2.5%: 1.15% late scans instead of 0.63%.
- **A constant factor.** Pauses of the whole machine gave 1.02 to 1.12 attempts without slow hosts. In the model, a pause of 30 ms every 6 s gives 1.046 with it and 1.017 with the growing one, which costs 0.58% late scans instead of 0.53%.
- **A longer average**, of 3 or 4 s. Recovered pairs were not available for hedges: 0.54% instead of 0.43% late scans.
- **A report at once when the penalty rises, or every 25 ms.** 0.53 and 0.50% instead of 0.58%, for up to four times the reports. These were only tried in the model.
- **The ping's task at priority 0.** That does not run at a yield point, so it waits for generation as no scan does.

## What stands in the way

A scan takes 2 s, so no attempt that starts after 1 s is timely. A host that stalls 80% of the time still makes a scan late from 1.2 s on, and it takes about 0.2 s to notice. In the model, two thirds of the remaining late scans met an episode that began after 0.65 s.
Their number follows the rate at which episodes start, and their severity, which explains the bold rows. A duplicate of every scan would remove most of them, and 25% more attempts only a quarter. What helps is a shorter scan, with fewer flights.
Near the capacity there are no bundles for hedges.

## Cost

33 pings per second at 30 ms, each one message and one empty task per server. Their CPU time was not measured. An idle client with a slow pair makes one handshake per second with each server of another.

## Tests that changed

| Test | Change |
|---|---|
| `PairThatKeepsMissingTheTargetIsTriedLessOften...` | Deleted with the backoff. `PairWithSlowPingsHasAPenaltyWithoutAnyScan...` and `AQuarterOfThePairsIsSlowFromTheStart` check its purpose |
| `PauseDoesNotLowerTheEstimatedRate` | It required no penalty 1.5 s after a pause. It now allows only the pings' part, at a delay ratio below 0.15 |
| `FramesCountAgainstThePartnersSilence` | It drops the ping, which would end the silence too |
| The simulator's workers | The ping's empty task takes no time, where other tasks take a random one |

## Details as of 0.4.0

A pair's servers pass a ping back and forth all the time, through their event loops and a worker, as a scan's flights
go. Its delay over the last 0.2 or 1.5 s, whichever is higher, gives the penalty. So clients avoid a slow host before it
gets a scan, and return within seconds. A ping cannot show a lack of bandwidth or a slow CPU. Those add the lag of the
pair's scans to the penalty, and after 20 s a scan tries the pair again.

| The attempt | Its second attempt needs |
|---|---|
| A server is silent for 0.3 s | Any pair that admits it |
| The scan lags so that a new attempt would win | Spare capacity on a pair that is timely despite its penalty |
| The scan would miss the target if its pair's delay grew, beyond what the best pair's noise explains | Spare capacity and a half-full pool on a pair that still meets this request's target |

A host that becomes slow after about a scan's first second makes it late, since no new attempt can be timely then.
