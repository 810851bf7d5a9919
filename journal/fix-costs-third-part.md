# What the third part of 0.4.0's fixes costs

The gateway now writes one more access-log entry per scan, and stores each HL7 transmission's outcome. Its median rate is 94.7 images/s instead of 94.3,
and no run of either commit reached the goal of 100. Under a backlog, its p99 delay **missed** the goal of 200 ms in two of three runs, and in none before.
A pair with 256 active models met both of its limits.

## Method

Release builds of 22ce2135 (before) and 008915ef (after) alternated three times, without a warm-up, on an idle virtual machine with 32 AMD EPYC cores
(Zen 3: family 25, model 1) and ext4. The three scripts are the same in both commits. The third takes about four minutes, so only the later commit ran it.

```
scripts/bench gateway/throughput.py --duration-s 12 --template-count 20
scripts/bench gateway/backlog.py --backlog-only --duration-s 15
scripts/bench fleet/active_model_limit.py --scans calibration/ --work-directory work/
```

The scripts compare results with `twinfer reference`, and none reported a difference. In runs 1 to 6, the virtual CPUs waited **27.1**, **13.5**, 2.0, 1.8, 2.0
and 0.6 s for the host. Runs 2 and 4 lasted about three times as long as the others.

## One gateway

The setup is that of [the first part](fix-costs-0-4.md). Each cell has the runs in order, and then their median.

| | Before: runs 1, 3, 5 | After: runs 2, 4, 6 |
|---|---|---|
| Images/s | 98.1, 94.3, 93.4; **94.3** | 80.8, 94.7, 99.5; **94.7** |
| CPU time per image, ms | 76.0, 79.6, 79.4; **79.4** | 88.5, 78.5, 74.3; **78.5** |
| Of that, in the decoders, ms | 37.8, 40.1, 39.6; **39.6** | 45.7, 40.2, 37.8; **40.2** |
| Acceptance p50, ms | 107, 113, 114; **113** | 144, 118, 111; **118** |
| Acceptance p99, ms | 188, 213, 228; **213** | 237, 221, 200; **221** |
| Mean time from acceptance to result, ms | 107, 114, 108; **108** | 147, 115, 114; **115** |
| Mean time from result to delivery, ms | 992, 998, 1,028; **998** | 1,137, 954, 892; **954** |

The later medians of the rate and the CPU time are inside the earlier ranges. Those of the acceptance's p50 and of the time to the result are 5 and 7 ms higher,
and above the earlier ranges. Run 2 is the slowest, and its decoders were slower in proportion, so the machine's speed may explain it. We claim no gain.

## Delay under a backlog

A gateway with 8 cores and a SQLite spool gets 20 live scans/s, while 1,000 reports are refused and over 10,800 backfill scans are pending. The times include
the pair, so they bound what the gateway adds. Each interface gets 300 scans per run, so its p99 is the third slowest scan.

| Delay, ms | Before: runs 1, 3, 5 | After: runs 2, 4, 6 |
|---|---|---|
| C-STORE to report, p50 | 117.5, 116.3, 117.7; **117.5** | 123.4, 111.8, 115.7; **115.7** |
| C-STORE to report, p99 | 189.7, 185.0, 188.3; **188.3** | 208.5, 198.0, 175.9; **198.0** |
| C-STORE to report, maximum | 263.9, 267.7, 255.2; **263.9** | 260.9, 267.5, 264.4; **264.4** |
| Upload to result, p50 | 110.0, 104.5, 112.8; **110.0** | 103.1, 108.5, 106.4; **106.4** |
| Upload to result, p99 | 172.9, 192.0, 184.0; **184.0** | 168.3, 160.5, 279.3; **168.3** |
| Upload to result, maximum | 206.7, 267.1, 200.3; **206.7** | 177.8, 160.7, 299.9; **177.8** |

Run 2 missed 200 ms by C-STORE, and run 6 by upload, although its host was the least contended. We did not look for the causes. The median p99 of C-STORE is 10 ms
higher and above the earlier range, and that of uploads is below it. Both pairs of ranges overlap, so the cost is uncertain, and we claim no gain.
Both commits are slower than [an earlier build](report-delivery.md) without the access log and the patient search, whose p99 was 104 to 129 ms in another measurement.

## 256 active models

The setup is that of [Many models on a pair](many-models.md#256-active-models), with the chest scans of the calibration set. The measurement's own timeout
interrupted run 4 during the follower's restart, and left no time for this script in run 6.

| After | Run 2 | Run 4 | Limit |
|---|---|---|---|
| Idle cores: leader; follower | 0.056; 0.050 | 0.063; 0.052 | 0.1 |
| p99 at 10 scans/s, s | 0.23 | 0.22 | |
| Each model's result after a restart of the leader, s | 13.7 | 13.0 | 30 |
| The same for the follower, s | 12.7 | Interrupted | 30 |

## Not measured

Any fix alone; commits after 008915ef; HL7, which these scripts do not configure, and so the cost of storing its outcomes; PostgreSQL; the delay without a backlog;
rows longer than 15 s; a pair's capacity; and 256 models before the fixes.
