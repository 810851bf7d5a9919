# Placement of models on pairs

## Problem

Every pair held every model. The design study ran copies of ResNet-18 on one pair at 0.31 scans/s, with 3 GiB per server (Zen 5, 20 scans per cell):

| Active models | 1 | 3 | 5 | 8 | 12 | 8 at 9,000 MiB |
|---|---|---|---|---|---|---|
| Scans over 3 s | 0 | 0 | 6 | 14 | 18 | 4 |

Pairs evicted and rebuilt weight masks of 259 MB, 15 of them for 20 scans. All stored weights were in memory, only 4 versions were prefilled,
and the 33rd version was refused, so 20 models could not each keep a rollback version. [Placement](../docs/internals/placement.md) describes the result.

## Options

Only the chosen design was built. The others lost by argument.

| Option | Why it lost |
|---|---|
| A list of each model's pairs in the signed pair list (the design study) | Each change needs both operators' CA keys, which are off the nodes, so nothing takes over by itself |
| Plain rendezvous hashing with a fixed count (the design study) | 20 models on 2 of 8 pairs give a pair 5 on average, with a standard deviation of 1.9, where memory is a hard limit. It also takes a lone model off most pairs |
| Clients compute the placement | It needs all models' names and sizes, which a restriction hides from them. They get it as a hint with each model answer, and compute only the overflow's order |
| Followers compute it too | The leader already decides every load. A second view could only disagree |
| Replicas in proportion to gossiped demand | Noise moves replicas at the margin, and each move costs a weight mask. A fleet that two replicas each fill needs an overflow anyway |
| Shares only on the model's pairs | A takeover would wait for a copy, and the lifecycle's quorums would depend on the placement. 40 shares of ResNet-18 are 2 to 4 GB of disk |
| Takeover only on demand | The first scan of a rare model would be late even hours after the failure. The gossip is three numbers per pair in a message that the servers already exchange |
| **Rendezvous hashing with bounded loads, filled in rounds, with overflow on demand** | Models that fit together stay on all pairs, as before. No agreement is needed, since any pair can load any share |

Of 48 replicas of 20 models on 8 pairs, the loss of a pair moves 6, and a new model 6. Of 384 on 64 pairs, they move 16 and 33.

## Result

The goal is a p99 of 3 s for 20 ResNet-18s with a rollback version each, at 3 scans/s on 8 pairs of 6 GiB. `bench/fleet/many_models.py` runs
that, and needs an idle machine with 100 GiB. It has not been run at that size.

A reduced run had the same load of models per pair: 5 models with 10 versions on 2 pairs of 6 GiB, at 0.2 scans/s. All 24 results were
exact, and no weight mask was rebuilt, where the design study saw 15 for 20 scans. Its four servers shared 3 cores of a loaded Intel family 6, so its
latencies (median 2.7 s, slowest 5.0 s) say nothing about the goal. It preceded the last fix below.

## What failed

| First version | What showed it | Now |
|---|---|---|
| A pair without a model took any, so that a lone model is on all pairs | A unit test: a large model took an empty small pair while a large one was free | Only after the last round |
| A version with waiting clients was loaded beyond the memory limit, since only a loaded one could claim memory | 2 of 2,000 simulated seeds: a flood's claim evicted it each time before its own claim | An unloaded version can hold the claim |
| Every placed model was loaded at the start | Two models that fit only alternately each held their weights, and neither got a bundle | A prefill needs memory beside the loaded active versions |
| An unloaded version's need was the store's measurement | 1 of 2,000 seeds: with unequal worker counts, the workers' memory was counted twice | The session subtracts it |
| Each session read its weights from the disk | A load test's p90 after a cut rose to 5.3 s against a limit of 3 s. That test is marginal: with other seeds, 1 of 9 runs also failed without placement. But the read also made recovery wait for a busy disk | The last session's weights stay for 10 s |
| The pools took half of the memory beside the weights, by each model's recent demand | Five ResNet-18s and two published versions at 6 GiB: 7 weight masks and 30 bundles, 5,425 of 5,568 MiB reserved while idle. And a model kept its bundles when the demand moved on | Further weight masks count first, and the sum of the slots is bounded |

Two faults were avoided by design. Without the rule that a failure timeout runs only while the leader's own pair is ready, each leader
would return from a cut between the regions believing that it is alone. And a gateway's first canaries went to every connected pair, which would have loaded every model everywhere.

## Limits

A start [no longer reads the weights](failures-at-the-peak.md#a-start-with-many-versions).
The failure of a pair whose leader has another operator is not seen, so only demand replaces it.

## The memory of a placement

| Term | Bytes |
|---|---|
| A placed model | Its weights, one weight mask and 3 bundles |
| A pair's capacity | The lesser of its servers' [memory](../docs/internals/sessions.md#memory), less the stored plans, 3 running scans and one more of the largest model |

A leader tells a client a model's pairs with each answer about that model. The client stays connected to 4 of them, or more under load, for 10
minutes after its last request. It sends scans and canaries only to those and to pairs that have loaded the version.
