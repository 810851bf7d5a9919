# Canaries

**Problem (fault 5, a flipped bit persists).** In a trial of release 422826b, one flipped bit of a server's F made 200 of
200 results wrong, and a weight mask lasts about 31 hours at the mean load. In that trial a canary with a known input and
result exposed 363 of 366 such faults. Nothing in the protocol can notice them, because each server sees only random values.

## Who knows the right result

| Option | Outcome |
|---|---|
| The servers reconstruct a canary's logits | Rejected. A server that edits its bias share and sees logits read 96 of 96 weights in 64 scans (the trial's run) |
| An overflow or plausibility flag on each scan | Rejected. With one constant added to one activation, such a flag equalled the pneumonia decision on 285 of 310 scans, where a constant guess gets 213 (a prototype's run) |
| Evaluate some patients' scans twice | Rejected. The reaction to a mismatch would tell a server a chosen bit of that scan |
| The vendor puts the result in the manifest | It would also find a single pair that is wrong from the start. But the manifest is public to the servers, and existing models have no such field |
| **The gateway compares pairs, and each pair with its own past** | Chosen, and the only one built. It works for every stored model |

A verdict changes only its gateway's routing, so no hospital can remove a pair for the others.

## When

One canary per 10 minutes and gateway is 3% of the mean load, but a busy gateway would get thousands of wrong results in
that time. A fixed fraction leaves a quiet one unchecked for hours. So both apply. A regular canary goes to the pair with the
most unchecked scans. That bounds the wrong results by a count, and opens no weight mask that no patient needs, which
is expensive without dealers. The first canary follows the first scan, so it never delays that one.

New masks and new builds arrive with new sessions, so a pair is also checked when it joins the pool or returns. A pair that
flaps could turn this into any rate, and each canary can leak one bit of the weights. These extra canaries therefore have a
budget of 8, refilled by one per regular canary, and in full by a new version, a new wrong result or a readmission.

| Measured in simulated time, on pairs that evaluate in the clear (`CanaryMonitorTest`) | |
|---|---|
| Canaries per 1,000 scans, with 1, 3 and 12 pairs | Between 30 and 45 (asserted) |
| Wrong results between a fault and the verdict, with 3 or 4 pairs at 10 scans/s, 30 seeds | Mean 18, maximum 37 |

Those results are delivered. Holding every result until the next canary would add minutes to a quiet gateway's latency.

## The verdict

"Two others agree against it" depends on the order of arrival if two pairs share a fault, such as one build: the two
fast wrong ones would drop the first right one. The judge therefore waits until the open canaries cannot change the
majority, and a tie only alerts. A pair that disagrees with itself has no vote.

A readmission is a stored value, and not the removal of the verdict. The spool omits a damaged document, and that must
not readmit a pair under a running gateway.

## Tests

`tests/faults/test_canaries.py` flips one bit of F on the link of one of three real pairs, with a relay that is not part
of the product. It was not run on release 422826b, which has neither canaries nor the routes that it reads.
`tests/simulation/wrong_result_test.cc` does the same for each of six servers in the simulator, with and without dealers.

That test once failed with 5 wrong results of 30 and no verdict. The first suspect, the out-of-range bit in the digest, was wrong.
The relay flipped a bit of a scan's first exchange in one direction. That exchange had become the masked opening of the input's exact reduction,
which only role 1 adds to its share, and with two dealers the roles differ between bundles. In six runs, 84 of the pair's 186 attempts gave a
wrong result, so each canary missed the fault with a probability of about one half. The relay now flips both directions, and a test requires that all 64 of 64 results change.
A real intermittent fault is found just as slowly.

Two tests compare every byte that a client sends, and its time, for different patient results. The simulator's changes the
output shares in 16 random fault scenarios. The one in `canary_monitor_test.cc` adds canaries and dropped pairs, over 10
seeds, and as a control requires that different canary results change the messages. Neither includes the gateway's
dispatcher, which passes a result only to the spool.

**Left.** The digests of earlier results are in memory. A single pair that becomes wrong while its gateway restarts is
not found. A fault that the fixed input does not reach is not found either (3 of 366 in the trial).
