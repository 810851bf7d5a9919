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
