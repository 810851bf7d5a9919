# Release 0.3.0's capacity on Zen 5

## Question

The goals of 6.6 scans/s on three small pairs and 9 on a large one are for Zen 5 and 300 s. [Earlier runs](capacity-figures.md) of those sizes had only Zen 3 cores, and 100 s.

## Runs

`97ae2e21` on an otherwise idle VM with 32 Zen 5 cores (family 26), without dealers and with default settings. Each row is one run, with a seed that no earlier run had used. The offered
rates were fixed beforehand, a little above the goals, and no run was repeated. Every result equalled the reference, and no steady run had a refusal.

```
scripts/bench pair/capacity.py --model chest.twm --scans test/ --saturated-s 25 --duration-s 300 --seed 4401 \
  --pairs 3 --server-cores 4 --bandwidth-mbit-s 1000 --overload-rate 11 --rates 6.9
  # and: --server-cores 14 --bandwidth-mbit-s 5000 --overload-rate 16 --rates 9.3
```

| Pairs | Load | Scans/s | p50; p99, s | Core-s per server and scan | Cores; link idle, % | Bundles, early and late | Triples | Peak GiB |
|---|---|---|---|---|---|---|---|---|
| Three small | Saturated, 20 s | 7.99 | | 1.14 | 24; 1.4 | 0.1, 0.3 | 0, 0 | 1.7 |
| | 300 s | 6.81 | 1.82; 2.39 | 1.17 | 33; 16 | 45.3, 45.8 | 92.2, 92.4 | 6.7 |
| One large | Saturated, 20 s | 10.9 | | 1.02 | 20; 5.6 | 0.7, 1.0 | 0, 0 | 3.4 |
| | 300 s | 9.12 | 1.60; 2.68 | 1.16 | 26; 22 | **8.2**, 37.2 | **0.2**, 10.5 | 7.9 |

The pools' levels are per pair, from 100 to 150 s and in the last 50 s. Both goals are met, but **the large pair had no slack**. It started with full pools, used them up in the first
150 s, and refilled a third of them afterwards while it served 9.0 scans/s. So about 3% of the run's scans came from the initial stock. The host stole 147 core-s during its two runs, against 19 during the small pairs'.
That may be the cause, but the stolen time was not sampled, and the run was not traced.

## Against the limit

| Pairs | MB each way per scan | The links' limit, scans/s | Saturated | At a p99 of 3 s, at least |
|---|---|---|---|---|
| Three small | 46.5 | 8.07 | 99% | 84% |
| One large | 54.1 | 11.6 | 94% | 79% |

The link now binds both sizes on this CPU, so only fewer bytes raise the saturated rate. A larger LPN table would use the idle fifth of the cores for that, but
[lost](lpn-set-choice.md) beside busy neighbours and on Zen 3. It was not tried on this idle machine. Nor was the further goal of 2.5 scans/s per small pair, which is 93% of the link.

`twinfer plan --instruction-set avx512 --core-speed 1.3` was not fitted to these runs:

| Per pair | Capacity: planned; measured | Rate at 3 s: planned; held | Core-s: planned; measured |
|---|---|---|---|
| Small | 2.35; 2.66 (-12%) | 2.11; 2.27 (-7%) | 1.39; 1.17 (+19%) |
| Large | 10.1; 10.9 (-7%) | 9.09; 9.12 (0%) | 1.21; 1.16 (+4%) |
