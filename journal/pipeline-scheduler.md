# Pipeline scheduler and credits

The rejected options were not built, so the comparisons rest on argument. The figures come from the simulated loop
(`src/pipeline/testing/engine_pair.h`); none is a wall-clock measurement.

**Problem.** Memory must stay bounded with a paused partner, and credits must not deadlock under reordering.

- *One shared pool with a reserve for the most urgent batch* (the starting design): not built. The most urgent batch
  changes when a new one starts, at different times on the two servers, while the previous one still holds the reserve.
- *A window per flow*: chosen. Every admitted scan has its own reserve, counted in its memory bound. The cost is twice
  the window per scan.
- *A plain byte count within a flow*: rejected. Tiles that run ahead could fill the window with messages whose
  consumers wait for an earlier one. Credits therefore limit offsets in topological order.
- *Cumulative grants*: rejected. A stale one can arrive after its flow is complete, so unknown frames would have to be
  tolerated. Numbered grants of equal size are all needed before the last message, so none arrives late.

**Window size.** One scan of the chest ResNet-18 (81 declared flights, 19.4 MB each way, 1490 tasks and about 825
frames including its weight mask), with no compute time and unlimited bandwidth:

| `scan_credit_percent` | window, MB | flights |
|---|---|---|
| 100 | 3.1 | 82 |
| 150 | 4.6 | 81 |
| 200 | 6.1 | 81 |
| 300 (default) | 9.2 | 81 |

At the default, opening the 37.5 MB weight mask together with the scan still takes 81 flights, and 87 without
`early_send`. Each of 200 random graphs also takes its declared count. With the smallest windows, reordering and a link
that holds 1 to 64 frames, 320 seeded runs over all overlap combinations complete. The default leaves a margin for
compute time and jitter, which this measurement excludes; 150 may suffice.

**Failure: priority inversion.** Tasks that were not urgent yet went to the executor at the idle priority. The executor
cannot promote a queued task, so a scan that later needed one waited until every other batch had stalled too. With four
scans and 1 ms per task, the most urgent one completed after 1935 ms of 2244 ms. Every task now has its flow's
priority, and that scan completes after 627 ms of the same total. In exchange, a task that is not urgent can delay an
urgent one; the engine submits such a task only while fewer than 2 per thread are pending.

**Loop cost.** Graphs are expanded once per model. Workers return results through a mailbox with one wake-up for
several results, and up to 4 tasks per thread are queued. That figure, the tile size, the 3-flight lookahead and the
1/8 share of weight masks are untuned.

**Wrong guess.** The lookahead was meant to run `F * A` several flights early. The plan generates A in the stage that
sends E, so `F * A` can overlap only that one flight.

## Tiles sized by bytes

A gate without dealers sends in alternating directions, up to 110 bits per element in one round. A tile passes its rounds one
after another, so only different tiles can use both directions at once. With 32,768 elements, a layer of 7x7x512 had one tile.

One scan in a simulation of the two tile graphs: 15.4 ms and 115 MB/s each way, 0.1 ms per task and 0.6 ms per convolution
region.

| Widest message of a tile | ResNet-18, ms | Its tasks | Fine-tuned, ms | With dealers, ms; tasks |
|---|---|---|---|---|
| 1 MiB, as before | 1,514 | 832 | 1,562 | 1,313; 692 |
| 256 KiB, as the design proposed | 1,500 | 967 | 1,524 | The same |
| **128 KiB** | 1,470 | 1,477 | 1,495 | The same |
| 64 KiB | 1,448 | 2,756 | 1,470 | 1,309; 876 |
| 32 KiB | 1,429 | 5,538 | 1,452 | 1,298; 1,490 |
| 128 KiB, and convolution regions of half the size | 1,457 | 1,534 | 1,480 | 1,309; 749 |
| 128 KiB, and a skew of 12 or 24 flights instead of 6 | 1,470 | 1,477 | 1,495 | 1,313; 692 |

Real servers with 3 cores each, through the shaper, four scans each: 1.66 to 1.69 s at 256 KiB, 1.60 to 1.66 at 128 KiB, and
1.62 to 1.70 at 64 KiB. The former tiles took 1.65 to 1.70 s in three. So the further tasks of 64 KiB gain nothing that we could
measure. Smaller regions repeat Winograd's transform of the weights and were not built. The skew was a wrong guess: the last
tile sets the latency, and it never waits for that limit.

The test is `EachGateHasTheLargestTilesThatFitTileMessageBytes`.

## Details as of 0.4.0

In each direction, a flow's messages have byte offsets in the graph's topological order. A party may compute a message
that ends within `window + grant_bytes * grants received`, and the receiver sends a grant for each `grant_bytes` that it
consumes. So a flow buffers at most `window` bytes, also when the partner pauses.

Credits cannot deadlock. `window` exceeds, by at least one grant, the most bytes that are unconsumed when the nodes run
in order. At the first node that is incomplete at either party, all earlier consumers are complete and less than one
grant is withheld, so its message is within the limit. Flows share no credits.
