# What the fixes of 0.4.0 cost a gateway

The fixes add a synced write per acceptance, two C-FINDs per report and two statements per stored result. With all fixes, one gateway delivers a median of
96.4 images/s instead of 106.0, a ratio of 0.91. All three runs miss the goal of 100/s, which all three earlier runs reach. No fix was timed alone.

## Method

Release builds of 3829d192 (before) and 7ea5c516 (after) alternated three times on an idle virtual machine with 32 AMD EPYC cores (Zen 3: family 25, model 1)
and ext4. Each commit used its own scripts, and first had one untimed run with `--duration-s 1`. Each timed run was:

```
scripts/bench gateway/http_interfaces.py --filter 'small.png, upload' --rate 4 --duration-s 8
scripts/bench gateway/throughput.py --duration-s 12 --template-count 20
```

The gateway has one model, default settings and a SQLite spool. Both scripts compare results with `twinfer reference`, and no run failed.

## From DICOM to a delivered report

A gateway with 8 cores gets uncompressed 3000x2500 images by C-STORE from 16 senders, and stores a report and an overlay for each in a mock PACS on loopback.
The later commit's mock refuses the presentation context for C-GET, so no retrieval is timed. The times to the result and to the delivery are means.

| Run | Commit | Images/s | CPU time per image, ms | Busy cores | Acceptance p50, p99, ms | Then to the result, ms | Then to the delivery, ms | Waiting for the host's CPUs, s |
|---|---|---|---|---|---|---|---|---|
| 1 | Before | 120.0 | 64.1 | 7.7 | 131, 180 | 91 | 388 | 0.03 |
| 2 | After | 63.0 | 98.2 | 6.2 | 165, 302 | 204 | 1,453 | 56.52 |
| 3 | Before | 105.9 | 70.7 | 7.5 | 147, 225 | 88 | 252 | 2.33 |
| 4 | After | 96.4 | 75.2 | 7.2 | 132, 228 | 107 | 908 | 0.08 |
| 5 | Before | 106.0 | 70.7 | 7.5 | 149, 224 | 95 | 225 | 0.11 |
| 6 | After | 98.2 | 74.4 | 7.3 | 130, 205 | 109 | 877 | 0.05 |

| Median | Before | After | Ratio |
|---|---|---|---|
| **Images/s** | **106.0** | **96.4** | **0.91** |
| CPU time per image, ms | 70.7 | 75.2 | 1.06 |
| From the result to the delivery, ms | 252 | 908 | 3.6 |

The host was contended during run 2, which the medians include. The two commits' ranges do not overlap, but the medians differ by 9.6 images/s, which is less than
the earlier commit's own range of 14.1. So the size of the loss is uncertain. The times in this closed loop include queueing at saturation.

## One HTTP upload

An otherwise idle gateway with 4 cores gets 32 uploads of a 224x224 PNG per run, at random times and 4/s on average. The latency ends with the result.

| Runs | Commit | p50, ms | p99 (the maximum), ms | CPU time per upload, ms |
|---|---|---|---|---|
| 1, 3, 5 | Before | 14.8, 19.2, 16.0 | 17.9, 26.7, 18.0 | 8.1, 10.6, 9.7 |
| 2, 4, 6 | After | 20.3, 18.3, 17.8 | 31.0, 24.1, 20.6 | 11.6, 10.3, 10.9 |

The median p50 is 18.3 ms instead of 16.0, a ratio of 1.14. It lies within the earlier commit's range, so these runs do not establish a difference.
