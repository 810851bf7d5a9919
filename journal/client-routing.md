# Client routing and failover

**Problem.** 400 clients that each connect to 256 pairs make 204,800 connections, each with up to 10 load reports a
second. But hospitals are uneven: with Zipf weights the busiest of 40 sends 23% of the scans.

**Subset of pairs.** Options, compared by arithmetic:

1. A fixed subset of 8 pairs. It caps a client at about 8 x 4.7 = 38 scans/s, and a lone backfill job could not use the fleet.
2. Connect per request. It adds two round trips, and has no load data to choose by.
3. A subset that follows demand: 4 pairs, plus one per 2 unanswered requests, with unready and overloaded pairs
   exchanged for random others.

We chose 3. Connections then follow the load, not the fleet. In `ConnectionCountFollowsDemand`, an idle client holds 4
of 256 pairs, reaches all 256 at 667 scans/s with no refusal, and returns to 4.

**Stalled attempts.** Failing an attempt at the first silence turns every short pause of a one-pair cluster into a
recomputation, and a client that was itself paused sees all servers as silent. So a stalled attempt is abandoned only
when another pair is ready. Keeping both attempts open would sometimes answer sooner, but needs several attempts per
request; it is not built. The silence threshold is 1.2 s, since servers report at least every 0.5 s and two TCP
retransmissions take 0.7 s.

**Retry budget.** Only retries after overload take tokens. A failed pair ends many attempts at once, and these retries
replace work instead of adding to it. In `RetryBudgetBoundsAttemptsUnderOverload`, 400 refused requests make at most
532 attempts; the attempt limit alone would allow 2,000.

**Deadline of `load`.** A 3 s default would match the latency target, but a busy pair would then refuse every scan of a
model that needs longer, and a run just above capacity would report a null p99 instead of a number. The default is 10 s;
overload experiments should pass `--deadline-s 3`.

**Verification after the run.** The reference does a quarter of a pair's multiplications per scan, and would compete with
servers on the same machine. The run keeps only logits, and inputs are rebuilt from `scan_index`.

## Avoiding slow pairs

On 64 pairs, one pair had 13 of a run's 16 late scans, and another got 73% of an average pair's scans at a median of 3.0 s
([fleet runs](fleet-runs.md)). Counts of scans say little when most pairs run one or none.

| Source of the latency | Verdict |
|---|---|
| Each client measures it | Each of 40 clients pays with its own late scans, and a small hospital never has enough of them |
| Heartbeat round trips | Cost no scan, but miss a slow core and a narrow link |
| **The leader reports its recent mean** | Chosen. One late scan informs every client |

An avoided pair measures nothing new, so the estimate must expire. A fixed lifetime fits neither case. At 10 s, five slow
pairs would take 2.5% of 20 scans/s, which still sets the p99. At 2 minutes, one slow scan would idle a healthy pair for that
long. So the mean's window grows with the idle time, and the estimate expires when the pair has been idle for as long as its
history, or for 2 minutes. Batches that ran through a pause are left out, or a pause of 4 s would look like a slow pair.

In simulation, with the scaled ResNet-18: scans above 3 s, and the p99 in seconds. *Low* is 16 pairs at 5 scans/s, of which four
have one-way delays of 38, 27, 21 and 18 ms (1,447 scans). *High* is 8 pairs at 24 scans/s, with 38 and 21 ms (1,326). *Equal*
is 4 equal pairs at 23 scans/s (1,862). *Faults* is 8 equal pairs at 24 scans/s with 15 crashes and pauses (2,866).

| Pairs drawn | Tolerance | Scans per latency ratio | Low | High | Equal | Faults |
|---|---|---|---|---|---|---|
| 2 | | 0 (before) | 66; 3.38 | 79; 3.41 | 79; 3.44 | 11; 2.79 |
| 4 | | 0 | 50; 3.37 | 76; 3.40 | 65; 3.33 | |
| 2 | 1.1 | 10 | 10; 2.45 | 4; 2.04 | 80; 3.61 | 10; 2.72 |
| **3** | **1.1** | **10** | 8; 2.44 | 7; 2.03 | 73; 3.49 | 12; 2.73 |
| 4 | 1.1 | 10 | 7; 1.97 | 5; 2.03 | 65; 3.33 | 12; 2.62 |
| All | 1.1 | 10 | 8; 2.45 | 11; 2.03 | 65; 3.33 | 19; 2.76 |
| 4 | 1.0 | 10 | 7; 1.96 | 5; 1.99 | 77; 3.51 | 15; 2.74 |
| 4 | 1.25 | 10 | 7; 1.97 | 10; 2.05 | 65; 3.33 | 18; 2.81 |
| 4 | 1.1 | 5 | 7; 1.97 | 20; 3.37 | 65; 3.33 | 17; 2.83 |
| 4 | 1.1 | 20 | 7; 2.44 | 5; 2.00 | 65; 3.33 | 18; 2.97 |

The latency gives nearly all of the gain. Two more seeds, with 4 drawn, took *Low* from 59 and 51 late scans to 6 and 6, and
*High* from 85 and 74 to 13 and 9. We feared that a stale latency would make equal pairs oscillate near capacity; *Equal* shows
no clear effect (9 and 20 against 13 and 22). *Faults* went from 16 and 11 to 24 and 13, perhaps because a paused pair's last
report attracts more clients when they compare more pairs. Three is a compromise, and the data do not single it out.

A shrinking pool used to close its most loaded pair. With this change that would have kept exactly the slow pairs, which
are idle, so it closes the costliest one.
