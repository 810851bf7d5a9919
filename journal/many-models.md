# Many models on a pair

## Problem

Twenty ResNet-18s on 8 pairs had a p99 of 4.6 to 6.7 s, and [a scan cost 3.5 core-s instead of 2.2](where-the-fleets-time-goes.md#failures-and-many-models). With 256 active models,
an idle leader took 1.1 cores, and 103 models had no result within 60 s of a restart.

All figures below are single runs on 32 Zen 4 cores that builds shared, at a load average of 40 to 150. A lone scan took 2.7 s there instead of 1.7, so **their latencies say nothing about the target**.

## Where the CPU time went

`bench/fleet/many_models.py --pair-count 1 --model-count 5 --rate 0.4` gives one pair the fleet's load and its 6 GiB. It now prints each scan's CPU time and generation. Two loads of 80 s each:

| Per scan | Core-s | Bundles | MB of generation | Triples in the pool at the end |
|---|---|---|---|---|
| One model | 2.28, 2.09 | 1.00, 1.00 | 10.9, 10.9 | 96, 96 |
| Five, before | 4.21, 3.69 | 1.23, 1.00 | **29.5, 25.4** | 28, 8 |
| Five, after | 2.39, 2.59 | 0.87, 0.96 | 9.0, 9.6 | 40, 34 |
| The same, on a later build | 1.99, 2.51 | 0.84, 1.00 | 8.7, 14.6 | 41, 63 |

No weight mask was rebuilt, and each scan used one bundle. **The pair generated triples and dropped them**, for two reasons:

- The pool was divided by the demand of the last 5 s. One study took three quarters of it, so the other models' triples made room, and were generated again.
- Ready triples live in free memory. Five models take 2.3 GiB for weights and masks, so each study and its refill evicted triples, which were ordered again at once.

The loads are short, and the pools were not level: the runs that drew on the pool are too low, and the last one, which added 22 triples, is too high. Their mean is 1.08 times one model's.
Reloads, page faults and polling were wrong guesses.

## The changes

They were measured together, so their own gains are unknown. Without the first and the third, a full simulated fleet generated 4.9 triples per scan, and with them it used or dropped 1.00 to 1.13, on 8 seeds.

| Change | Why |
|---|---|
| The pool is divided by each version's fraction of the last attempts, as many as the pool has entries | One attempt moves the targets by one entry, at any rate. A replaced version's fraction goes to the active ones at once |
| An active version keeps 3 bundles, and one second of its own demand | The placement already reserved a study. The second covers a sudden demand until its fraction has grown |
| Triples are ordered only into memory that stayed free for the last one to two minutes | It follows the real bursts. A fixed margin would suit one rate and one model |
| A surplus bundle gives way to another active version's refill | With steady targets, that happens once |
| Only a model's last publication is prefilled | Two rollback versions that nobody had requested held 1.3 GiB for ten minutes |
| To get its second pair, a model may move another one's replica | The 40 replicas fit exactly, but the last free capacity was on the last model's first pair |
| While all of a model's pairs are slow, a second attempt may go to the next pair, unless that is slow too | In the simulator, such scans took 0.5 s instead of 3.9. A slow fleet loads nothing |

A model's pairs thus follow its demand and their speed only through that overflow, which uses the room that each pair keeps for one more version. A placement by gossiped demand was not built: at
6 GiB, two replicas of each model fill the fleet, so a busy model's third would take a rare one's second.

## What is left

**The p99 was not shown.** Two pairs with five models had a median of 3.9 s and a p99 of 18 s on the overloaded machine. The slowest scans were 14 of the busiest model within 14 s, which emptied its pools.
Such a pair holds about 19 bundles, of which the four rarer models keep 12. The triples' quarter of the memory would hold 8 more for the busiest model. That was not tried.

## 256 active models

`bench/fleet/active_model_limit.py` has a classifier with one hidden layer, and both servers on 4 cores.

| | Idle cores: leader; follower | p99 at 10 scans/s, s | Each model's result after a restart of the leader; the follower, s |
|---|---|---|---|
| Before | 0.72; 0.24 | 1.16 | Not measured in this way |
| No leader's query of a version visits all others, and small versions start together | 0.23; 0.29 | 0.39 | |
| Also no such query at the follower, and longer intervals of polls | 0.087; 0.074 | 0.54 | **31.3**; 27.4 |

- Half of the leader's time was `has_faster_version()`. The rest was linear, but ran 90 times per second. An idle pool is now updated 25 ms later for every 32 versions, and any demand ends that wait. From 128
  loaded versions on, a server also polls its load only once per report, so it reports no freed slot early.
- Versions started one at a time, for about 0.4 s each. After the first, they now start together while the link carries their masks and first bundles within 100 ms. Starting the first one together with others delayed
  a session's first bundle by 14%, which a test showed.
- The restart **missed 30 s once**. It makes 256 first bundles at about 10 per second, with at most 4 open orders and one stream of OTs.
- A first version of the benchmark timed all of `twinfer load`, which itself needs 13 core-s to prepare 256 models, and far more with many scans.
