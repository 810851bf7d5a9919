# One order for late requests

## Problem

Which waiting request went first was decided by fixed fractions of its deadline: expiring from 50% or 85%, promoted from 93%, never before 15 s, for at most two deadlines,
and for all hospitals once three had such requests. [Merging those rules had failed](failures-at-the-peak.md#one-mechanism-instead-of-eight-rules). None of them knew how many
requests waited or how fast the pair was, so each was too early for a small backlog and too late for a large one. Requests [expired avoidably](bugs/avoidable-expiry.md), and after
an outage [a flood kept the others late](bugs/flood-through-an-outage.md).

## Design

Earliest deadline first meets every deadline if, for each time window, the requests that are due in it fit the pair's capacity. So new scans may pass while that *density* is at most 0.6.

- A client sends up to 16 quantiles of its late requests' deadlines, and the part of them that falls to one pair.
- The leader measures its capacity as the rate of its last 32 admissions. It is saturated while clients wait, so that covers the link, the cores and the supply.
- For each hospital it counts that hospital's requests in full, and another's in full until that one has a quarter of the admissions. A flood's do not count, and it yields first.
- The decision is per pair, so new scans move to the pairs that have room.
- No order helps in a lasting overload. It shows in expiries that no outage explains, for a quarter of a deadline. The hospital then stops yielding, and so does the pair if that hospital was within its share.

This replaced five constants, and added two to the policy: the density and that quarter. The estimate has its own resolutions: 16 quantiles, 32 admissions, and two thirds of the target for a due request. Two rules remain beside it: a late request younger than 15 s goes before the backlog,
and a backlog without progress takes a token every 3 s. They concern requests whose deadline is an hour away.

## Results

The fleet model's tests, with `--gtest_random_seed` from 0 to 7. Tuning saw only the first of these sets, and five others.

| Case | Measure | Before | Now |
|---|---|---|---|
| A cut of 20 s near the capacity | Expired, of about 14,000 per set | 4 to 14; 69 in all | 0 to 8; 25 in all |
| A cut of 7 s with a deadline of 14 s | Expired, of about 4,300 per set | 194 to 305 | 0 |
| Two of three pairs are down for 45 s | Expired in all sets | 9 | 2, in the same set |
| A cut of 20 s with ample capacity | New scans' p99, s | 2.17 to 8.57; four sets above 3 | 2.15 to 2.62 |
| A lasting overload of 23% | Median, s | 2.45 to 2.52 | 2.48 to 2.60 |

## What failed

The cells are expired requests with the tests' seeds: two of three pairs down; the cut near the capacity; the short deadline. The limits are 0; 8; 0.

| Step | Result |
|---|---|
| Every other hospital counts up to a quarter of the capacity | 269; 20; 0 |
| No token for a starved backlog while nothing passes it | 167; 17; 0. The backlog gathers in the two largest hospitals, which the cap then hid, although they got less than a quarter |
| The cap applies only to a hospital that has its quarter | 0; 10; 1 |
| The same without the rotating fourth offer while all yield | 0; 6; 2 |
| Or with tokens from 2.1 s before the deadline instead of 3 s | 0; 5; 0. Tokens ignore the order across hospitals, so they should come late |
| Or with a margin of 4.5 s instead of 3 s | 0; 5; 0, but new scans' p99 after a cut with ample capacity is 3.75 s instead of 2.23 |
| Both chosen steps, and a due request counts in full at each pair | 0; 5; 0, and the last figure is 0 in all six sets instead of five |

Detecting an overload took four attempts. The measure is timely results per second at twice a pair's capacity of 2.2 scans/s, with a deadline of 10 s, from 15 to 60 s. The old rules gave 1.76, since they never saved such a request.

| Detection | Result |
|---|---|
| A client gives up at its first expiry | One unlucky expiry in a passing overload cost about 50 more |
| After a quarter of a deadline of expiries, and the leader stops all yielding | 0.72. Small hospitals never saw two expiries, and their due requests kept taking tokens |
| The leader detects it, and tells the clients | 1.33. Oldest first takes two deadlines to reach its first expiry |
| **It also gives up once requests with at most 15 s exceed its capacity** | 1.72 |

The last is limited to short deadlines on purpose. Two of three pairs that are down for 45 s look the same as a lasting overload, and with 30 s all requests survive that.

## Cost

- In an overload of twice the capacity with a deadline of 6 s, 1.36 results per second are timely instead of 1.68.
- A demand has up to 16 more numbers, and the leader checks up to about 50 windows per report while requests wait.
- A client learns whether its hospital must yield or is overloaded, in place of whether others' requests are expiring.

## The backlog after a cut

The policy already gave the backlog all capacity that live scans left, but an empty pool made that the generation's rate. Three modelled pairs, a cut of 60 s, 8 seeds. The cells are the worst
seed's drain in seconds, and the p99 of new scans from 15 s on.

| Limit, and load | Old rules, empty pools | New order, empty pools | New order, kept pools |
|---|---|---|---|
| The cores allow 1.5 scans/s, at 56% | 145; 2.98 | 151; 3.25 | 51; 2.50 |
| The link allows 2.5, at 56% | 168; 9.0 | 168; 9.6 | 84; 2.67 |
| The link allows 2.2, at 64% | 179; 98 | 186; 104 | 108; 4.70 |

So the gain is the kept pools', and the order adds none where deadlines are far. The last row misses the p99: its online traffic alone takes half of the link, and bursts find no slack.

## Details as of 0.4.0

Clients tell the leader their late requests' deadlines. If those of any time window need over 60% of the pair's measured
capacity, new live scans *yield*: the pair serves the earliest deadline first. Urgent scans never do.

| Case | Order |
|---|---|
| No scan yields | Urgent scans, new ones, late ones of the last 15 s, the backlog by deadline, and backfill. Every fourth offer rotates among the hospitals, and a backlog without progress takes a token every 3 s |
| Two thirds of the target remain until a deadline | The request may use a token |
| A *flood*: a hospital is overloaded, or its late requests exceed the whole pair | It yields before the others, who never yield to it. Its late requests get no token while others have any |
| An *overload*: without an outage, a hospital's requests keep expiring for a quarter of their deadline | It stops yielding to its own backlog. All hospitals do if it needs at most a quarter of the pair, or if deadlines of at most 15 s exceed the capacity |
