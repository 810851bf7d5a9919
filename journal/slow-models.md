# Slow models beside fast ones

## Problem

On two pairs that served DenseNet-121 beside ResNet-18, the design study saw 429 of 567 live scans refused (one run on a busy machine).
The target already followed the measured idle latency. Reading the policy showed what else assumed 3 s:

- Until its first result, a model of 14 s had a target of 3 s, went first on the link, and lagged against the small model's profile, which started second attempts.
- An overdue large scan went before all small ones, with all of its remaining bytes.
- The versions shared the pool's slots by their attempts, and the supply's time equally. A flood's refused attempts thus shrank the other model's pool.
- A flood paused the other model's offers after 1 s, although it waited only behind its own scans.
- A drain ended after 10 s, and an activation failed without a bundle after 30 s.

## Options

| Option | Why it lost |
|---|---|
| The target in the manifest | A change would need a new version, and the vendor does not know the link |
| Strict priority for the faster model | Its overload would starve the slower one for good. The slower one keeps a tenth of the supply's time, and its scans stop yielding after three times their target's excess |
| Classes by the measured latency | It depends on the load, and is missing for the first scan. The plan's flights and bytes are known at the publication |
| Separate pairs for slow models | It needs four pairs for two models. [Placement](model-placement.md) still separates them when memory does |
| Preempting a large bundle's pad job | The OT stream is sequential. We took it for the only complete fix. It was [built later](preemptible-supply.md), and is not |

## Numbers

Simulated time, without dealers: one pair, a round trip of 160 ms at 4 Mbit/s, a model of 0.7 s whose supply ends at 3.7 scans/s, and a
flood of a model of 7 s. Each cell has the fast model's timely scans of 240, and the slow model's results. One run each.
The first row is this code with the slow model's target set to 3 s, which turns the rules off.

| Fast scans/s | 2 | 2.5 | 3 |
|---|---|---|---|
| Without the rules | 183; 26 | 148; 21 | 131; 17 |
| Order on the link, own slots, one open order, yield below half of the pool | 240; 26 | 191; 21 | 169; 18 |
| Also yield below three quarters, and run only one scan meanwhile | 240; 19 | 209; 13 | 185; 11 |
| The fast model alone | 240 | 240 | 240 |

So the fast model is protected up to about 55% of its capacity. Above that, one large bundle outlasts its pool, or so we
[thought](preemptible-supply.md). With dealers, all 240 were timely at 4 scans/s with and without the rules.
The first test ran at 4 scans/s without dealers and showed a gain of only 30 scans: that rate was above the fast model's own capacity.
DenseNet-121 itself has not been measured with these rules.
