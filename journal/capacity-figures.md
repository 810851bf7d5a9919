# Saturated capacity against release 0.2.1

## Problem

The [OT stream](ot-stream.md), the [syndrome check](ot-syndrome-check.md), the [smaller LPN tables](lpn-set-choice.md), the
[deep pool](deep-pool.md) and [short fractions](short-fractions.md) were each measured alone. These runs measure whole scans with
all of them, so they do not separate the changes' gains.

## Method

Release 0.2.1 (`7dd6bfc`) and `3491e737` alternated three times on an otherwise idle VM with 32 Zen 3 cores (AMD family 25). Each
compiled ResNet-18 with its own binary, and ran with default settings, without dealers, through the shaper with a 30 ms round trip.
Both ran the later commit's script, with the seeds 7301 to 7303:

```
scripts/bench pair/capacity.py --binary BINARY --model MODEL --scans test/ --steps 0 --saturated-s 27 --seed SEED \
  --server-cores 14 --bandwidth-mbit-s 5000   # or: --pairs 3 --server-cores 4 --bandwidth-mbit-s 1000
```

Every result equalled the reference. A window is the last 21 to 22 s of an overload, in which a pool held at most 0.5 bundles on
average, and no triples. So the rate includes all generation. The windows are short: they hold 42 to 137 scans. CPU time and bytes
are those of the busier party. The bytes follow from the link's use and the rate, and exclude TLS.

## All runs

| Pairs | Build | Scans/s | Core-s per server and scan | Cores idle, % | Link idle, % | MB per scan, one way | Peak resident, GiB |
|---|---|---|---|---|---|---|---|
| One, 14 cores, 5 Gbit/s | 0.2.1 | 3.36, 3.40, 3.40 | 3.26, 3.22, 3.25 | 22, 22, 21 | 69, 68, 68 | 58, 59, 58 | 1.3 |
| | `3491e737` | 6.09, 5.99, 6.32 | 2.12, 2.17, 2.05 | 8, 7, 8 | 37, 38, 35 | 65, 65, 64 | 2.8 |
| Three, 4 cores, 1 Gbit/s | 0.2.1 | 2.01, 1.99, 1.96 | 5.74, 5.80, 5.90 | 4, 4, 4 | 74, 74, 74 | 49, 49, 50 | 1.0 |
| | `3491e737` | 4.41, 4.48, 4.66 | 2.59, 2.53, 2.32 | 5, 5, 10 | 33, 32, 28 | 57, 57, 58 | 1.4 |

## Against the targets

Ratios are of medians.

| Target | Measured | Outcome |
|---|---|---|
| The large pair's saturated rate is twice that of 0.2.1 | 1.79 times | **Missed** |
| The large pair's CPU time per scan is at most 0.6 of 0.2.1's | 0.65 | **Missed** |
| The small pairs' CPU time per scan is at most 0.6 of 0.2.1's | 0.44, at 2.25 times the rate | Met |
| Three small pairs hold 6.6 scans/s for 300 s on Zen 5 | They saturate at 4.48 on Zen 3 | **Missed** on Zen 3; Zen 5 not measured |
| The large pair holds 9 scans/s on Zen 5 | It saturates at 6.09 on Zen 3 | **Missed** on Zen 3; Zen 5 not measured |
| An idle scan takes at most 1.85 s. The fine-tuned ResNet-18, a link with loss and the dealers' mode are no slower. `twinfer plan` is within 15% | Not in these runs | Not shown |

## Which limit binds

**CPU time, on both sizes.** The cores are 90 to 95% busy, and the links 62 to 72%. At 2.12 core-s per scan, 14 cores without idle
time would serve 6.6 scans/s, still less than twice 0.2.1's rate. So scheduling alone cannot reach that target. These runs took no
profile, so they do not say how the time divides between OTs, triples and the online phase.

**The link is next, and it is nearer than before.** A scan sends 16% more bytes on the small pairs, and 10% more on the large one.
A smaller LPN table trades bytes for CPU time, but these runs did not record the sessions' tables. At 57 MB, 1 Gbit/s carries 2.2
scans/s, against 2.5 in 0.2.1. So with these bytes, three small pairs could serve 6.6 scans/s only on full links, whatever their
processor. At 65 MB, 5 Gbit/s carries 9.7.

Both builds send 7 to 9 MB more per scan on the large pair than on the small ones. That was the cost model's choice for 5 Gbit/s:
shorter gates, which send more and take 82M OTs instead of 113M. [Carry networks](carry-networks.md) changed it.
