# Choosing a dealer, and when an order fails

**Problem.** With 4 pairs on separate machines, the two dealers of one region completed 40 and 258 bundles, and those of
the other 75 and 227. Every leader had one order time out during the first fill.

**Causes.** An order went to the dealer with the lowest mean latency times outstanding orders. A dealer that was slow
during the first fill was rarely chosen again, so its mean stayed high, and a [paced](background-traffic.md) delivery
cannot lower it. The timeout ran from the order, although a dealer that shares 1.2 Gbit/s among 13 pairs needs over 6 s
for each pair's first bundle. A timeout then discards the bytes already sent.

| Option | Verdict |
|---|---|
| Let the mean decay | Not built: a pool of one bundle would return to a paused dealer periodically, and wait for the timeout |
| **Rotate paced orders**; send urgent ones to the fastest dealer | Chosen: only an order that can wait probes a dealer |
| A longer first timeout | Not built: it misses the fill after a later publish |
| **Count the timeout from the dealer's last progress** | Chosen. The leader cannot see the follower's corrections, so the dealer reports once a second. The extension ends after a minute |

With an even number of dealers in a region, the pairs also used disjoint groups of two. Each repetition is now shifted
by one dealer, so that the groups overlap.

**Result.** 13 pairs on 8 machines and 4 dealers, which is the ratio of 64 pairs to 20 dealers: no order failed in the
first fill or at 4.1 scans/s. The dealers sent 9.7, 10.0, 10.4 and 11.5 GB, and each used at most 871 MiB. None of 373 scans
was refused or wrong; p50 was 1.66 s and p99 2.59 s. The changes were measured together; each has its own test.
