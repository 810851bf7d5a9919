# Checking the promises on real processes

## Seeing a reuse on the wire

A ledger lists identifiers, so it cannot show two identifiers with the same contents, or a use that nobody recorded.

| Option | Verdict |
|---|---|
| Hooks in the server | Would ship in the product, and trust the code under test |
| Hash whole payloads at a tap | Finds only a mask that covers the same value twice, and every request has its own input |
| Add both parties' payloads and test the differences | Needs every gate's packing |
| **One image for all requests, and a hash of each payload's middle 64 bytes** | Chosen |

The requests differ in their first 32 pixels. With a reused bundle the opened input is then equal almost everywhere, and
so is each party's next message. `wire_tap --replace-bundle` proves it: the results are right, the audit is clean, and
the checker names exactly the four seeds and four flows. The price is that these runs use one image.

A tap in front of the shaper buffers up to 4 MiB per connection, which would defeat the link's priorities. So a second
shaper limits the rate on its other side. A tap also accepts connections for a dead node and then closes them, so a
server sees a dead dealer flap. Disk faults come from a preloaded library, which needs no privileges and can also stall
a sync.

## Findings

**A refused attempt was computed.** A follower that resumed from a 1.5 s pause found its partner silent, refused a queued
attempt, then read that attempt's proposal and ran it. The result was discarded and a bundle wasted. The follower now only
withdraws an attempt, and the leader's release refuses it.

**An empty disk never recovered,** until servers copied model shares from their operator's other servers.

**A flood delayed the other hospitals.** One pair, 11.25 scans/s from one hospital and 2.25 from the rest (a third of
that with K = 1). Latency of the rest, one run each:

| | p50, default | p99, default | Results/s | p50, K = 1 | p99, K = 1 | Results/s |
|---|---|---|---|---|---|---|
| Round robin alone | 3.71 s | 4.51 s | 6.0 | 4.88 s | 6.77 s | 2.1 |
| The others need no slot, and get priority | 2.99 s | 3.65 s | 6.3 | 3.32 s | 5.68 s | 2.1 |
| And only unloaded batches may lift the target | 2.33 s | 2.85 s | 6.1 | 2.46 s | 4.35 s | 1.8 |

Other changes to the gates and kernels landed between the rows. I expected priority to give the unloaded 1.5 s. It did not,
probably because a saturated link queues below the engine. The second cause was in the limiter: a pair that is overloaded
from its first scan never sees an unloaded latency, and 1.5 times its lowest one was above 3 s. A first unit test on a
saturated simulated link showed only part of the gain, since the admission messages wait on that link too. It was replaced
by one on a long link, which fails without the change.

K = 1 still misses. Its assumed capacity of 1.5 scans/s is too high: without any flood one pair had a p99 of 3.5 to 4.1 s
at 1.05 to 1.35 scans/s. With an assumed capacity of 1, the others' p99 was 3.66 s. With the default mask, p99 was 2.7 s
at 4.05 scans/s and above 3 s from 4.5.

**A pause lowered the limit to 2,** because the interrupted batches counted as slow. The limiter now ignores them.

## Open

- **Memory under overload.** Peaks per 30 s were 1,386, 1,438 and 1,476 MiB during the flood, and 1,771, 1,809 and
  1,741 MiB once all hospitals overloaded the pair. Two earlier runs stayed within 1,287 to 1,375 MiB. The cause is not
  known. One candidate is that the pool grows with the offered demand, retries included, and not with the admitted one.
- **The 8-pair run.** I ran both mask settings at once on 32 cores, expecting 20 to be busy. Idle time was 0.7%, and the
  default run served 12 of 21.6 scans/s. The promises held, but its success rate and latencies measure the machine. With
  2 pairs on 8 cores, 968 of 968 requests succeeded, and 5 of the 24 that failed over took more than 5 s (K = 1: 316 of
  318, and 14 of 22). So the 5 s target is in doubt: a scan that fails late starts again behind the other pair's queue.
- **Supply at K = 1.** With 18 pairs on 32 cores, a quarter of the requests were still refused after dealers were added.
  The run averaged 26 busy cores, half of it at half the rate, so the machine was probably the limit.

## What was measured

`supply`, `random`, `pause` and `overload` ran at or just before the commit "Document the handling of a flood, and satisfy
the linters". `recovery` and the capacities ran earlier, before the flood changes. All precede the tuning of TLS, the
queues and the limiter's growth.

With taps, on a heavily shared machine: 8 pairs at K = 1 and 2.4 scans/s, 71 faults, 1,473 requests, 1.6 million
fingerprints and no violation. That run's schedule outlasted its load, so its logs were checked afterwards, without the
ledger copies from the crashes and with the load generator's own comparison of results. The harness now keeps the evidence
in that case.

Repeated after the tuning, with taps and on the same shared machine: 8 pairs at the default K and 7.2 scans/s, 71 faults,
4,369 requests, 4.3 million fingerprints and no violation. 97.3% succeeded, and every pair was ready within 4.9 s.

## The short test on a starved machine

At a load average above 100 on 32 cores, the K = 1 test on 2 shared cores failed in two ways. Its faults outlasted its
55 s of load, so no request could show a pair's recovery; the harness now submits scans itself in that case. And scans
took up to 30 s, so some were refused or used up their 5 attempts, while the test expects all to succeed. That
expectation is unchanged: the test needs 2 cores of its own. The checker found no violation in the runs that reached it.
