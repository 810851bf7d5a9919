# A slow model's flood beside a fast one

## Problem

One hospital's flood of DenseNet-121 raised ResNet-18's p99 to 28.5 s, and 16 of 21 live DenseNet scans took over 20 s
([measured](where-the-fleets-time-goes.md#failures-and-many-models)). In the simulator, a large model's backfill made a small model's scans late
above 55% of its capacity. We had [blamed](slow-models.md) the large bundle's pad job, which no other job could pass. That was one of three causes:

| A late scan waited for | Because | Change |
|---|---|---|
| A fast bundle, behind a slow one | The OT stream ran whole bundles in order. The slow order was the earliest due job on the workers and the link. Its size also cut the open orders from four to one | Preemptible orders |
| A fast bundle, behind slow **scans** | A scan's frames go before all generation. One slow scan at a time could always start | No bulk scan beside a faster model's refill |
| A slow bundle | The flood took each one whenever none of its scans ran. While the fast pool was low, a live study's scans also ran one after the other | Bulk scans leave a study's bundles, and only they are deferred |

## Each change's own gain

The simulated pair of `SlowModelTest`, on three seeds. A temporary build had a switch for each change. *Neither* differs from 3829d192 in that it defers only bulk scans.
The cells have the timely fast scans of 160, the slowest fast scan, and the flood's results.

| Fast scans/s of 3.7; pool; flood | Neither | Preemptible orders | The two rules for bulk scans | Both |
|---|---|---|---|---|
| 3; 16; backfill | 131 to 146; refused; 7 | 128 to 134; refused; 7 | **160**; 0.9 s; 1 | **160**; 0.9 s; 2 |
| 3; 6; backfill | 123 to 139; refused; 6 | 124 to 129; refused; 6 to 7 | **160**; 2.7 s; 1 | **160**; 1.7 s; 1 |
| 2; 4; backfill | 160; 1.9 s; 11 to 12 | 160; **0.9 s**; 8 to 9 | 160; 2.9 s; 11 | 160; **0.9 s**; 7 |
| 1.5; 3; live | 155 to 156; 3.7 s; 17 | **160**; 2.1 s; 17 | 155 to 156; 3.7 s; 8 | **160**; 2.1 s; 8 |
| 2; 16; live | 160; 0.9 s; 14 to 15 | 160; 0.9 s; 16 to 17 | 160; 0.9 s; 14 | 160; 0.9 s; 15 to 16 |
| 3; 16; live | 114 to 122; refused; 9 | 122 to 125; refused; 9 | 119 to 128; refused; 8 | 132 to 144; refused; 8 |

So **our guess about the known issue, which is the first row, was wrong**: preemption alone does nothing there, since the slow scans had taken the link. It matters where the fast pool
lasts less than one slow bundle takes. Another hospital's slow study, beside the flood and a pool of 4, took 18.0 to 22.3 s with neither change, and 11.1 to 12.1 s with both.

**The cost** is the flood's rate, which halves with a pool of 3, since its scans start only while both pools are full.

**The last row is missed.** A live flood keeps its hospital's tokens, one late scan per latency target and an eighth of the generation, so that no overload starves a slow model. That leaves the
fast model less than the 81% that it needs. A pool of 3 also keeps only 2 bundles, so a study's third scan can wait for one: 1 of 8 such studies took over 20 s.

## Real processes

`bench/fleet/run_scenario.py slow_model`: two pairs with 4 Zen 3 cores per server, scaled to 2.2 scans/s, for 130 s. 3829d192 alternated with `539cb9e4`, which has the changes above and
other work on second attempts. Another benchmark ran on the machine's other 12 cores. Each cell has seeds 21, 22 and 23.

| During the flood | 3829d192 | `539cb9e4` |
|---|---|---|
| ResNet-18's p99, s | 2.54, 2.70, 2.24 | 2.34, 2.88, 2.59 |
| The same without the flood | 2.30, 2.74, 2.37 | 2.33, 2.88, 2.36 |
| The slowest of 9 or 10 live DenseNet scans, s | 16.8, **22.7**, 16.5 | 14.0, 19.0, 16.3 |
| The flood's results/s | 0.32, 0.26, 0.28 | 0.28, 0.22, 0.26 |

Both targets are met. **But these runs do not reproduce the 28.5 s**, which came from hosts that stole a third of a machine, so they show no gain for ResNet-18.

### On contended cores

One run of 200 s on Zen 4 cores that were shared with builds, scaled to 1.5 scans/s, **missed both**. ResNet-18's p99 was 3.27 s without the flood and 4.35 s with it, and its pool never ran low.
Of 5 live DenseNet scans, one took 28.7 s and two expired. The history showed why:

- All of the flood's later results started just before their deadline, when they might use a token. Tokens returned with ResNet-18's admissions, about as fast as DenseNet's bundles, so the reserve never formed again.
- The first new DenseNet bundle took 18 s, while ResNet-18 kept 30 bundles and 40 triples, and replaced each at once.

| Change | Effect |
|---|---|
| Slower models have tokens of their own (`de3f6427`) | In a shortage, they return only with those models' admissions, so a flood's tokens take at most a quarter. Its shortage no longer slows the fast model's tokens |
| While a slower model replaces its reserve, no triples are ordered, and a faster pool waits down to half of its target, and 9 bundles at least | The slow bundle gets the whole supply |
| So does its first study, and a pool without live scans waits down to 9 bundles (`1fdf2a6d`) | A deep fast pool had left it an eighth of the supply. `HasTheBundlesOfAStudy...` then failed on 8 of 16 seeds. Of four seeds, three failed before this change and none after it |

**The first two have no run on real processes, and the simulator does not reproduce that failure.** With and without them, its studies took 10.3 to 12.7 s beside a fast model at 1.5 scans/s.
With a pool of 4, the slowest fast scan took 1.4 to 2.7 s instead of 2.5 to 3.0 s. At 2.3 scans/s and a pool of 3, only 37 and 64 fast scans of 160 were timely, instead of 67 and 75.
A first form (`0bc5515a`) counted a model as slower only after the fast one's first result. 6 of 16 simulated studies then took over 20 s, against 1 of 16, probably since the flood got both kinds of token.

## The design

An order of a slower model, or of a backfill beside live scans, is *preemptible*:

- Its pads are generated in **parts** of whole iterations, each as large as the last other bundle's pad job. At most two are open, or one per open order of a role on a larger server. The leader
  appends the next one while no other pad job is due, and after every 7 other bundles in any case.
- Its triples and guard bits get the workers and the link that other jobs leave, and at least an eighth. So the order ends under any load, which the memory's claims need.
- It counts against no limit of the other orders. It has its memory from its start, so a slower model still has only one open order beside a faster one's live scans.

All other orders are as before, frame by frame. A partner with a peer protocol below 4 gets no preemptible order, so the evaluation version stays, and a pair upgrades one server at a time.
With 3829d192 as the leader, as the follower and as neither, 8 of 8 scans of a fast and a slower model were exact.

| Not chosen | Why |
|---|---|
| Parts for every bundle | Each part adds a check and a control message. The common case, one model, would pay for nothing |
| A second OT base for slow models | Another 23 to 149 MB, a second table in the cache, and a second `delta` in the count of failed checks |
| Parts of one iteration | With the smallest table, an iteration has a fifth of the OTs that cover a part's five flights, by a rough count |
| Pausing the fast model's orders for the slow one's share | Each pause drains the pipeline of orders. Not built |

## Why no OT is used twice

No cryptography has changed. A part is an `ot::Extension` with its own seed and check, exactly as a small bundle's pad job is. What is new is that one bundle has the outputs of several, which need not be adjacent.

1. **An iteration runs once.** An extension reserves the base's next iteration numbers when it is created, and aborts on any other number. Parts and whole bundles are created in one list, so the milestones
   and the rule that checks pass in order cover both. Every key, matrix row and hash derives from that number, and not from a position in the bundle.
2. **An output is stored once.** `BundlePads` gives each part the batches after those of its predecessors, and the ranges of all parts cover the bundle. The draft aborts if a batch is stored twice, or if one is missing at the acceptance.
   A shortened iteration's surplus is discarded, as before.
3. **No OT is used before its check.** The draft is accepted when the last of its parts has read the partner's acknowledgement, and the guard bits start only after every part's job has ended. A failed check of any job ends
   the session with all drafts, and no later job passes its check. So a deviating sender still learns of one failure at most.
4. **Both servers use the same iterations.** The leader names each part on the control connection, in sequence with the orders. The follower refuses a part of an unknown bundle, an empty one, and one beyond the
   bundle's remaining iterations. A leader that runs another order than it names fails the check or corrupts its own results, as it could with whole bundles. Rules 1 to 3 are local to each server.
5. **A deviating leader chooses only where checks fall.** The most that it gets is one check per iteration, as in Ferret, and as it could already get with the bundles of a small model.
6. **Nothing new is stored.** Parts, drafts and bases end with the session, and a bundle is recorded when a scan takes it.

## Details as of 0.4.0

Each model has its own target, which is at least 1.3 times its idle latency. A model whose target is at least twice
another's gets only the link, workers, generation and memory that the faster one's live scans leave, except for
3 bundles in at most a third of the pool's memory, and an eighth of the [generation](../docs/internals/generation.md#preemptible-orders). Its
scans without a token leave 3 bundles, or 2 of a pool of 3, and wait while the faster model's pool is below three quarters.
Slower models have separate tokens, and a faster pool falls to half while they replace those bundles.
Its timeouts grow with the excess of its target over `latency_target_s`: a server's drain by twice that time, an
attempt's by three times, and an activation's wait by ten times.
