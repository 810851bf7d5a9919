# Rounding errors put ordinary scans out of range

**Problem.** We expected the [out-of-range bit](../out-of-range-result.md) to be rare, as it is for ResNet-18. But 5 of the compiler's tests lost their scores. A small dense block had about
200 clamped activations in *every* scan, and two graphs with a LeakyReLU had 1 to 17. Their scores had been within the tolerance.

**Cause.** Ranges come from float32, and nothing checked them against the integers. A layer that the scores hardly depend on gets 2 or 3 bits, so one step is up to a quarter of its range.
A range is also at most 1.02 times the bound that the weights allow, and a channel that attains its bound rounds to the limit.

| Option | Outcome |
|---|---|
| Wider ranges everywhere, as after a held-out miss | Not built for this: the steps, and so the errors, grow with the ranges |
| A minimum of bits for every layer | Not built: no constant is enough for every graph, and every model would pay |
| Ranges of at least 1.25 times the bound, with guard bits | Built. All 5 tests passed, but it costs precision in the first layer. Over 30 edge detectors on scans with wires, the mean of the largest errors stayed at 0.0034, but one rose to 0.0102 and failed its test; the largest was 0.0057 before. We removed it |
| **Guard bits alone** | A gate whose integers pass 90% of a limit on the validation scans gets a further bit at the same scale, up to four times. All 5 tests pass |

A guard bit never raises a limit above that of a Clip, since the values between the two would pass unclipped and unflagged.

**Cost.** One more integer evaluation of up to 96 scans per allocation. Neither ResNet-18 nor the demo model got a guard bit. Their flights without dealers, which include
the exact input and the servers' bit:

| | Release 0.2.1 | Now |
|---|---|---|
| Demo model | 34 | 35 |
| Chest ResNet-18 | 80 | 80 |
| Fine-tuned ResNet-18 | 84 | 87 |

**Limit.** A model that an earlier release compiled has no guard bits. If it has such coarse layers, ordinary scans get no score until it is compiled again. `twinfer reference` shows that before an upgrade.

**Tests.** `test_dense_layer_takes_eight_flights`, and the compiled models of `tests/test_random_graphs.py`.
