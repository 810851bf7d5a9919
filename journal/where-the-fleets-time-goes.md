# Where the fleet's time goes

## Questions for separate machines

On separate machines, no number of pairs held 20 scans/s at a p99 of 3 s, and [no scan had been traced](failures-at-the-peak.md#separate-machines).
One machine holds three pairs of 4 cores, and does not show the miss.

1. With 16 pairs at 20 scans/s: which phase of a request grows under load, and which one makes the slowest 1% slow?
2. What is the fewest pairs that hold 3 s with level pools, and what binds there?
3. Does half as many again survive the loss of a third? Does the backlog of a cut of 60 s drain within 120 s?
4. Do 8 pairs with 6 GiB serve 20 models, and do 2 pairs serve live scans during a flood of DenseNet-121?
5. Do 64 pairs with 400 hospitals keep the rate per pair, and recover from a cut?
