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

## The rules

As of `8d5ae15f`.

- Each order goes to a dealer in the region of the server that holds fewer corrections, if one is free.
  Paced orders rotate among the dealers; others go to the one expected to deliver first.
- A dealer has a window of 2 to 16 outstanding orders, which grows while it delivers within 1 s.
- An order's timeout is `bundle_timeout_s`, or 4 times the dealer's mean latency if that is longer. It counts from the order's due
  time or, for up to a minute, from the dealer's last corrections to the pair.
- A failed order sets the window to 1, and delays the dealer's next order by up to 2 s.
- If a dealer refuses a version, only that version's orders there pause, for 5 s, and the next dealers supply it. If all refuse, its clients get a dealer's reason.
- Each server reports the dealers that it cannot reach or does not list, and the pair uses the next ones instead.
- A reload at either server drops the bundles of a dealer that is revoked or no longer listed, and those whose connection has closed.
  The follower still accepts a proposal of such a bundle for `partner_silence_timeout_s`, since it may have crossed the notice.

A dealer disconnects a server that reads nothing for 5 s, or whose pair has more than 512 open orders.
