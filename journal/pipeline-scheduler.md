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
