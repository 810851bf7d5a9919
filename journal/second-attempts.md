# When a second attempt can win

## Problem

On 16 pairs of separate machines without dealers, and without any fault, 8% of the scans got a second attempt. Noise and generation made them lag
0.3 s behind the pair's fastest scan, but a new attempt needs the whole idle latency. At 18 scans/s, 60% of the pairs also had a penalty above
0.3 s, which excluded them from the second attempts that were needed.

## Decision

A scan that lags by 0.3 s is reported only if, at its speed in the last 0.3 s, it would miss the target and finish 0.3 s after a new attempt. A stall
has no speed, so it is reported as early as before. The other pair must meet the target despite its penalty. A version's first scans use another version's profile.

The fleet model got noise for this: every 0.1 s, each pair draws an exponential slowdown. 64 pairs without dealers, a fault every 20 s, 20 seeds:

| Mean slowdown | Trigger | Attempts per result | p99.9, s | Slowest, s |
|---|---|---|---|---|
| None | Lag | 1.00 | 2.62 | 4.15 |
| | Lag and speed | 1.00 | 2.58 | 4.12 |
| 25%, for a median of 2.0 s | Lag | 1.01 | 2.70 | 4.60 |
| | Lag and speed | 1.00 | 2.60 | 4.35 |
| 50%, for a median of 2.3 s | Lag | 1.16 | 3.08 | 4.85 |
| | Lag and speed | 1.01 | 3.08 | **5.00** |

The wider choice of the other pair gained nothing in the model, whose penalties are rarer than the real ones. It still prevents a storm when all links
gain 40 ms: 1.01 attempts per result.

A partner's pause left a penalty if a scan was running, since lag counts after 0.3 s and silence after 0.5 s. The stop's own penalty is now removed.

A silence limit of 0.2 s was not tried. By the formula, it would make 47% instead of 52% of the scans that a fault hits late, and one TCP
retransmission timeout would trigger it.
