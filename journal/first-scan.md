# An idle pair's first scan

**Problem.** On 64 pairs, 4 of 10 first scans after a minute of silence took more than 2 s. A session's first scan took 0.2 s
longer than its second. We had blamed the machines, and [left it](fleet-runs.md).

**Method.** Machines differ by more than the effect. So 8 or 16 pairs shared the same two 4-core machines, 30 ms apart, every
other pair had the change, and a new client sent each pair two scans in turn. The leader's metrics split each latency.

| Cause | Cost, s | How we separated it | Decision |
|---|---|---|---|
| The four foreground connections have carried no data, so their windows are small | 0.1 | Below | Fixed |
| The client's new connection needs several round trips for a share of 200 KB | 0.05 | A new client on a busy pair: 0.15 against 0.09 s before acceptance | Left. A gateway keeps its connections. Sending one party a seed would remove it for a client near the other |
| The buffer cache has returned its pages | 0.03 | Without eviction, on one machine: 1.40 to 1.41 against 1.43 to 1.44 s, but 1.46 s either way for the first of a session | Left. An idle server would keep its peak memory |

Padding would open the windows, but a session already starts by sending 39 MB of masked weights, on its one background
connection. They now use every connection until the first scan.

| Median and range, s | Pairs each | First scan, before | First scan, after | Second scan, before; after |
|---|---|---|---|---|
| Until the first foreground frame | 12 | 1.91 (1.78 to 2.17) | 1.86 (1.75 to 1.97) | 1.69; 1.67 |
| **Until the first foreground payload**, on other machines | 8 | 1.73 (1.61 to 1.87) | 1.61 (1.52 to 1.71) | 1.52; 1.50 |

The first version gained almost nothing. Credit grants are foreground frames too, so it ended at the mask's first grant.

A later minute of silence costs 0.1 s as well, with or without the first version: 16 such scans took 1.56 to 1.72 s. The buffer
cache explains only a part of that on one machine, and we did not find the rest.
