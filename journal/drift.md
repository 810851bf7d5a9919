# Counts by device, and a test for drift

## Problem

Nothing aggregated results. The status page showed 5 minutes and 25 requests, no metric named a model, and the spool stored no device. The design study found that
clinical sign-off asks for monitoring of a model's stability, and set a target: flag one device's changed gamma within 500 scans, and none of 20 unchanged devices.

## Scores alone miss the target

The first version compared only score distributions. It passed its test, whose linear model is sensitive to everything. Then I ran float ResNet-18 on the 310 real
test radiographs with a changed gamma, and drew 500 scans with replacement for each side, 1,000 times. The distance is the largest among the three labels, and a flag needs 0.16.

| Gamma | Scans whose top class changes | Scores: distance | Scores: flagged | Brightness: distance | Brightness: flagged after 100 scans | After 500 |
|---|---|---|---|---|---|---|
| 1 | 0 | 0 | 0 | 0 | 0 | 0 |
| 0.9 | | | | 0.19 | 3% | 83% |
| 1.1 | | | | 0.15 | 1% | 43% |
| 0.8 | 1.6% | 0.03 | 0 | 0.34 | 90% | 100% |
| 1.25 | | | | 0.36 | 97% | 100% |
| 1.5 | 5.2% | 0.06 | 0.2% | 0.63 | 100% | 100% |
| 0.5 | 8.7% | 0.09 | 1% | 0.83 | 100% | 100% |

So a change that alters one result in twelve hardly moves the distribution: the errors go both ways. The mean of the model's input is therefore counted as one more
label. It is taken after the preprocessing, so a change that the model cannot see raises no flag. These figures are from NumPy with the gateway's bins and bound.

I also expected bins of the logit to beat 20 equal bins of the probability. On this confident three-class model neither wins: 0.090 against 0.103 at a gamma of 0.5, and 0.061 against 0.026
at 1.5. They stay for rare findings, whose scores would otherwise share one bin. That was not measured.

## The test

| Option | Verdict |
|---|---|
| The population stability index with a fixed limit | Its noise depends on the number of scans, so a small device is always flagged or a large one never |
| A chi-squared test | Needs a rule for nearly empty bins |
| **Kolmogorov-Smirnov on the bins** | One bound for any counts. With a floor of 0.1, since with 100,000 scans every season is significant |
| One baseline for all devices | An intensive care unit's portable device always differs from the outpatients' |
| A baseline that moves with time | Follows a slow drift. `BaselineWithoutAStudyIsTheFirstDays...` tests the fixed one |
| Only the last 7 days | Today's change is a seventh of the window. Each of the 7 suffixes is tested, at a seventh of the error probability |

`drift_test.cc` flags one of 1,001 simulated devices, and none of the others.

## Storage

Updating a row in each outcome's transaction would be exact, but every gateway of a shared spool would wait for that row. The counts are kept in memory instead, and added
to one encrypted document per key once a second, so a crash loses a second of them. Each count has four bytes and each list a fixed length, also for an out-of-range result, because the database and its
traffic show a document's size. There is no metric for a flag: the metrics port has no authentication, and a flag depends on results.
