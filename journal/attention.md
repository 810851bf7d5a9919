# Attention on integers

## Problem

A softmax needs the maximum of each row. The design study measured row maxima of 376 in DINOv2 and 112 in ViT-B, and still 74 and 112 after subtracting the row's mean,
so no fixed window of an exponential covers them. Both matrix products must fit the lattice's 38 bits.

## The lowering

All tensors have the queries as their channels. Pools reduce columns and keep channels, so neither the maximum nor the sum needs a transposition of the 197 x 197 logits.

1. Round the logits to a step of 0.375 to 0.75, and take each row's maximum. The study's step of 1 needs a logit scale that is a power of two; this takes any scale, and loses at most 1.1 bits of the weights.
2. One spline gives `exp` on the 32 steps below the maximum. Its segments are raised to 0 where the fit is negative, which the proof needs.
3. `V P` comes before the division, which then has 64 instead of 197 elements per query.
4. The reciprocal is a sum of splines over two octaves each. With three, 256 segments give only 12.6 bits (formula).

With random inputs whose logits have deviations from 0 to 180, the error stays below `3 * 2^-p` of the values' bound for `p` up to 12. The weights then take all bits that the ring leaves.

## The row maximum

Counted from plans for 6 heads of 197 x 197 elements without dealers, on a link whose flights exceed the latency target. The first row is at the default target.

| Lowering | Flights, 6 / 10 bits | MB each way | Stages |
|---|---|---|---|
| The tournament, with one gate per column | 19 / 21 | 0.81 / 1.37 | 929 / 977 |
| The same with one gate per level, which pads fewer blocks | 18 / 20 | 0.64 / 1.09 | 50 / 52 |
| **All pairs of a group, with sizes from the cost model** | 10 / 11 | 1.96 / 2.47 | 219 / 223 |

The second row is the third with groups of 2, which the cost model chooses where flights are cheap. Ten flights take 150 ms at a round trip of 30 ms, and the added bytes 11 ms at 1 Gbit/s.

- The study's 9 flights assume a comparison in one level at every width. Pads of one word allow that only for the narrower values.
- The rectify gate ignores its lowest bit, so it breaks ties at random. With all pairs that can give a cycle and no winner, so the comparison has its own exact gate.
- Gates take two inputs. A candidate's comparisons are packed into one word, two bits apart, so that one party can invert a share by adding 1.
- Ranks from additive shares would need no new gate, but one more level to convert each comparison.

A first test of the groups passed without running any: its small model met the latency target, so the cost model chose groups of 2.
