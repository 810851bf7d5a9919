# What the second part of 0.4.0's fixes costs

The servers' fixes add a sync before each output, checksums of plans and code, and ledger copies. The median CPU time per scan is 2.17 core-s instead of 2.09,
but the ranges overlap. The gateway shows no loss. All 12 recoveries took at most 6.9 s, against the promise of 10 s.

## Method

Release builds of fda266d1 (before) and 0f41cff1 (after) alternated three times, without a warm-up, on an idle virtual machine with 32 AMD EPYC cores
(Zen 3: family 25, model 1) and ext4. Each commit used its own scripts, and its own compiler for ResNet-18. Only the later commit has the third script.

```
scripts/bench gateway/throughput.py --duration-s 12 --template-count 20
scripts/bench pair/capacity.py --model chest.twm --scans test/ --pairs 3 --server-cores 4 --saturated-s 0 --rates 5.4 --duration-s 55
scripts/bench pair/recovery.py --model chest.twm --scans test/normal --restart-count 1 --server-cores 4 \
  --server-set memory_limit_mib=4096 --version-count 1   # 40 in run 6
```

The scripts compare results with `twinfer reference`, and none failed. In runs 1 to 6, the virtual CPUs waited 8.5, **34.0**, 7.7, 8.5, 6.2 and 2.8 s for the host.

## One gateway

The setup is that of [the first part](fix-costs-0-4.md). Each cell has the runs in order, and then their median.

| | Before: runs 1, 3, 5 | After: runs 2, 4, 6 |
|---|---|---|
| Images/s | 86.0, 91.6, 94.8; **91.6** | 101.1, 102.7, 93.3; **101.1** |
| CPU time per image, ms | 87.4, 82.7, 79.3; **82.7** | 74.1, 72.8, 80.2; **74.1** |
| Of that, in the decoders, ms | 44.7, 42.0, 39.6; **42.0** | 37.0, 36.3, 40.5; **37.0** |
| Acceptance p50, ms | 135, 132, 115; **132** | 106, 103, 112; **106** |
| Acceptance p99, ms | 248, 231, 220; **231** | 223, 190, 219; **219** |

The later median rate is above the earlier range, but the ranges overlap, and the decoders' time varies in proportion to the total. So the machine's speed may explain
the difference, and we claim no gain. Run 6 and all earlier runs miss the goal of 100 images/s.

## Three pairs without dealers

Default settings, 4 cores per server, 1 Gbit/s and 30 ms. Every run started with full pools and had the same arrivals, 5.31 scans/s. No scan was refused.

| | Before: runs 1, 3, 5 | After: runs 2, 4, 6 |
|---|---|---|
| Results/s, in the last two thirds | 5.00, 5.02, 5.02; **5.02** | 5.06, 5.04, 5.02; **5.04** |
| p50, s | 1.81, 1.81, 1.81; **1.81** | 1.87, 1.82, 1.80; **1.82** |
| p99, s | 2.38, 2.50, 2.31; **2.38** | 2.45, 2.33, 2.23; **2.33** |
| Core-s per scan, of the busier party | 2.09, 2.09, 2.12; **2.09** | 2.25, 2.17, 2.03; **2.17** |
| Idle cores, % | 13, 13, 11; **13** | 5, 9, 15; **9** |
| Level pools | Yes, yes, yes | **No**, yes, yes |

The median CPU time is 4% higher and above the earlier range, but the later commit also has the lowest run. So its cost is uncertain.
In run 2, whose host was contended, the triples per pair fell from 80 to 69, while the bundles rose from 38 to 44. The arrivals set the results/s, which are no capacity.

## Recovery

A follower is killed and restarted, while a second pair gets 1.5 scans/s. The times run from the restart to the pair's first result.

| First result (share stored), s | Own disk | Empty disk | Empty disk, during a publication |
|---|---|---|---|
| Run 2 | 4.90 | 6.82 (2.35) | 6.87 (2.48) |
| Run 4 | 5.18 | 6.90 (2.55) | 6.42 (1.90) |
| Run 6 | 5.64 | 6.62 (2.37) | 6.62 (2.39) |
| **Median** | **5.18** | **6.82** | **6.62** |
| Run 6, with 40 stored versions | 5.51 | 6.76 (2.28) | 6.03 (1.68) |

## Not measured

Any fix alone; commits after 0f41cff1; the saturated rate; runs longer than 55 s; dealers; PostgreSQL; separate machines or slow disks; and the recovery of a leader,
with a large ledger, or with the default memory limit.
