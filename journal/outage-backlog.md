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
