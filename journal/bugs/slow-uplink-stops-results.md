# A backlog behind a slow uplink stopped a hospital's results

**Found by** an independent tester of the core (a model).

**Symptom.** With 4 pairs and an uplink of 10 Mbit/s, a batch of 200 scans had 47 results after 75 s, for 458 uploaded shares. An urgent
scan beside such a backfill took 47.5 s. After an outage of 50 s, a gateway at half of that uplink's capacity had not recovered 100 s later.

**Cause.** A client started as many attempts as the pairs had capacity. The seed reached one server at once, and the other share queued for over
the 5 s that a leader waits. The leader refused the attempt, and the retry queued another share behind the useless one.

**Fix.** Each pair has an upload window at the client: the unanswered attempts' bytes stay below a minimum plus the bytes that the pair accepted in the last 0.5 s. The
minimum is 128 KiB for bulk attempts, and 512 KiB for live and urgent ones and for a version without an open attempt. Of the pairs whose last answer took over 1 s, bulk attempts use
at most 4 at a time. A live scan waits for a window rather than use a pair that is 0.3 s slower. Only acceptances and refusals feed the rule, so it reveals no result.

The batch now takes 34 s and 201 shares, and the urgent scan 2.3 s. From 60 to 90 s after the outage, all 90 scans are timely. One run each.

**Regressions of the first form,** found by an independent tester and a reviewer (models). A burst that filled a fast pair's window went to a slow pair, and 5 of 48
urgent scans were late instead of none. Bulk attempts could fill 4 windows of any pairs, plus one per recent acceptance, so slow paths to four pairs held the backfill of
all others. That form also needed 337 shares for a backfill of 200 scans on 16 pairs. Its test of the first round is replaced by
`BackfillUsesOnlyFourPairsWhoseUploadsWereSlow`, since the first round now sends one share to each pair.

**A regression of the second form,** found by another tester (a model). Live scans also waited for the window of a pair whose uploads had stalled, and 66 of 96
were late instead of 19. They now wait only until 0.5 s after that pair's last acceptance, and 9 were late (one run each).

**Rejected.** One window for all pairs would let a slow path to one pair block the others. A window that shrinks with the delay of an acceptance would
mistake a slow ledger for a slow uplink. A longer wait at the leader only moves the threshold, and leaves urgent scans behind the queue.

**Cost.** With shares of 224x224 pixels, an idle client starts three live scans or one bulk scan per pair, and about twice as many after each round trip. Small
shares never fill a window.

**Tests.** `UplinkTest`.

## Many pairs, or a slower uplink

A [later change](../large-shares.md#a-clients-link) fixed both causes below, and the test passes.

With 16 pairs, the batch finished but needed 266 shares and 43 s as live scans, and 228 shares and 38 s as backfill.
An independent reviewer (a model) found two causes by reading:

- Live and urgent attempts have no limit across pairs. Urgent ones keep that exemption when they are late, so about 35 of them at 10 Mbit/s can
  keep the queue above 5 s. `NoUrgentShareWaitsLongOnASlowUplinkToManyPairs` is an expected failure.
- A refusal frees the window while its share may still be queued.

With the first form, the tester also got no result for 20 scans on 4 pairs at 1 Mbit/s, as before the fix, and 32 of 40 at 2 Mbit/s. The minimum windows exceed 5 s of
such an uplink, and no refusal reduces them. No fix for these was tried.

## A slow path to one pair

The same tester limited the path to one of two pairs to 200 kbit/s. 3 or 4 of 30 urgent scans then waited for the leader's refusal after 5 s, before and after
the fix. No second attempt was built. A client cannot tell that path from its own busy uplink, on which a duplicate after a fixed delay would add
load and cancel the share that is about to arrive. A [later change](../failures-at-the-peak.md#known-issues) tells them apart by the other pairs' uploads.
