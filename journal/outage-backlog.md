# Outages, backlog and failover

Figures are from `simulated_load_test` ([Overload](overload-shedding.md) describes it), unless they say otherwise.

## A cut between the regions

Four pairs at 60% of their capacity, a cut of 20 s and a deadline of 30 s leave 260 requests, the oldest with 5 s to spare.
In order of arrival they would delay new requests for 20 s. Three seeds, except where one figure is given:

| | Lost, of about 580 | p99 from 15 s after the cut, s |
|---|---|---|
| Before | 10 | 3.28 |
| Requests older than 4.5 s go last, by deadline, for half of their wait; queued attempts move to idle pairs | 18 | 4.79 |
| Older than 1.5 s, for three quarters; a smaller priority for quiet hospitals | 1, 1, 0 | 3.41, 3.19, 2.95 |
| Those about to expire go first | 0, 0, 0 | 3.87, 3.04, 2.83 |
| Backlog leaves a quarter of the limit free | 0, 0, 0 | 4.18, 3.42, 2.54 |
| **Load reports count the backlog separately** | 0, 0, 0 | 2.35, 2.21, 2.13 |
| Requests go first after 70% of their whole deadline instead | 0, 0 | 7.11, 3.31 |

We blamed the remaining tail on backlog in the slots, and were wrong. New requests were routed by queue lengths that they
would have skipped, so they all went to the first pair that ran out of backlog.

Inferring backlog from a request's age also deferred every failover, which then starved on saturated pairs. The client
knows whether any pair was ready, so it sets a flag.

A request that an outage has interrupted is no longer ended by its attempt limit or the retry budget. Beyond them it tries
once a second. With a deadline shorter than the cut, a scan that had been accepted stays `failed`, because `refused` promises
that nothing was computed. Its error names both causes and has a retry delay. Retrying it past its deadline would have
removed the failures, but the caller chose the deadline.

## Failover

- **A restarted pair waited 15 s for a scan.** By our reading of the code, every client had replaced it within 1.5 s, and only
  a client with growing demand ever came back. An unready pair now stays connected beside its substitute.
- **An abandoned attempt often finishes first,** after a short pause or a false alarm. The servers run it to its end anyway,
  so the client keeps listening.
- A failover overtakes younger scans, prefers a pair that would admit it at once, and moves on if it is queued for 0.5 s.
  Together with the changes above, the slowest of 48 failovers went from 3.83 to 3.45 s. They were not measured separately.

## The short fault test on two cores

At K = 1 it offers 15 scans/s to a cluster that two cores carry at about that rate, a quarter of them in the taps. Requests
lost, of 859, with up to three runs side by side on a shared machine:

| | Lost |
|---|---|
| Before | 165 |
| Fair shares and backlog by age, with other gains in CPU time | 31 |
| Any request that is about to expire goes first | 0, 8, 3 |
| And earlier behind a standing queue | 1, 1, 92 |
| No frequent load reports from the follower; one wake-up for all clients of a process | 0, 6, 0; then 33, 17, 95 |
| **The client flags backlog** (one run, alone on its cores) | 0 |

One version gave both 0 and 95, so the host's speed decides more than these changes. The test has no margin on two cores.

## Real processes

`bench/faults/run_scenarios.py cut` on two pairs, on a machine with a load average of 30 to 100. No run violated a promise, and none met both
targets.

| Code; cores | Scans/s | Refused | p99 from 15 s after the cut, s |
|---|---|---|---|
| Before expiring backlog preceded expedited scans; 4 | 4 | 6 of 307 | 11.2 |
| The same at K = 1; 3 | 1.5 | 1 of 116 | 4.6 |
| Final; 4, partly shared with another run | 3.2 | 0 of 241 | 21.6 |
| Final at K = 1; 3, shared with another run | 1.5 | 8 of 116 | Over 21 |
| Final at K = 1; 7 | 1.5 | 0 of 116 | 3.41 |
| Final; 7 | 4 | 20 of 307 | 18.1 |

In the last run scans took at least 2.0 s even before the cut. A new session that starts with a backlog never sees an unloaded
latency, so its limiter aims at 2.4 s at most, and held each pair at about 5 running scans and 2 scans/s. A target of at least
1.25 times the lowest latency is the likely fix; it was not tried.

`recovery` had no lost request at either setting. The slowest recovery took 4.6 s (K = 1: 10.0 s, before an idle pair reported
a bundle with an unopened mask), and the slowest failover 4.1 s (4.6 s). Ten random faults on six pairs starved 4 cores: all 341
requests succeeded, but 8 of 26 failovers took over 5 s. At K = 1 on 3 cores, 62 of 161 requests were lost, and two pairs had no
new result within 60 s.
