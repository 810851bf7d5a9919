# `plan` promised a rate that pairs without dealers did not hold

**Found by.** The [runs on separate machines](../fleet-release.md), by a model.

**How it showed.** It planned 1.95 scans/s for a pair of 4 Zen 5 cores, which saturated near 1.5.

**Cause.** The model let generation use all of the cores and the link, and ran a pair at 85% of that. The CPU time per scan was
right within 10%. Saturated pairs left 10 to 20% of their cores idle and spent a quarter in their network, and pairs with
spare cores filled about three quarters of their link.

**Fix.** Two factors without dealers, both fitted and not derived:

| ResNet-18, per pair | Measured | Before | Now |
|---|---|---|---|
| Capacity with 4 and 8 cores, scans/s | 1.5 and 1.9 | 2.4 | 1.4 |
| Rate within 3 s | Missed at 1.0 in one round and held at 1.1 in another | 1.95 | 0.93 |

The plan is thus too low for quiet machines: a local pair of 2 cores served 1.23 scans/s. The memory is still planned for the
limit of the cores and the link. The misses of the 3 s target themselves need speed work, and stay in the manual.

**Cost.** A planned fleet without dealers has about twice the pairs.

**Test.** `test_the_plan_without_dealers_is_within_the_measured_capacity`.
