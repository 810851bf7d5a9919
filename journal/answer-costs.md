# What the out-of-range bit costs a pair

ResNet-18 without dealers, 4 cores per server, 30 ms and 1 Gbit/s through the shaper, with default settings and every result verified. An idle AMD EPYC
machine of family 25 ran 7dd6bfc and 5a047b6 alternately, three times each. Each build compiled its own model. The two rows ran side by side for 45 s:

```
scripts/bench pair/run.py --model MODEL.twm --scans test/ --duration-s 45 'two_party/one_pair@3' 'headline/two_party/shaper@0.8'
```

| | 7dd6bfc | 5a047b6 |
|---|---|---|
| MB each way per scan, on the wire | 49.8 | 52.4 |
| The same by `model inspect`; flights | 47.1; 80 | 49.6; 80 |
| Idle scan, s | 1.56, 1.52, 1.51 | 1.52, 1.55, 1.53 |
| p99 at 0.93 offered scans/s, s | 2.58, 2.49, 2.55 | 2.87, 2.69, 2.52 |
| Overloaded with 3.3 scans/s: served scans/s | 0.82, 0.93, 0.81 | 0.77, 0.93, 0.96 |
| Overloaded: the leader's core-s per scan | 4.16, 3.89, 4.09 | 4.48, 3.73, 3.58 |

The bytes grow by 5%. The rate and the CPU time vary more between runs than between the builds, so these runs cannot show the [7% more OTs](out-of-range-gates.md).
The runs are too short to show a steady state. On this machine a scan takes about twice the CPU time of earlier runs on family 26.
