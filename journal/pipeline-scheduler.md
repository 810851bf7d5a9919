# Pipeline scheduler and credits

These choices rest on argument. None has been measured yet.

**Problem.** Memory must stay bounded with a paused partner, and credits must not deadlock under reordering.

- *One shared pool with a reserve for the most urgent batch* (the starting design): not built. The most urgent batch
  changes when a new one starts, at different times on the two servers, while the previous one still holds the reserve.
- *A window per flow*: chosen. Every admitted scan has its own reserve, counted in its memory bound. The cost is twice
  the window per scan.
- *A plain byte count within a flow*: rejected. Tiles that run ahead could fill the window with messages whose
  consumers wait for an earlier one. Credits therefore limit offsets in topological order.
- *Cumulative grants*: rejected. A stale one can arrive after its flow is complete, so unknown frames would have to be
  tolerated. Numbered grants of equal size are all needed before the last message, so none arrives late.

**Loop cost.** Graphs are expanded once per model. Workers return results through a mailbox with one wake-up for
several results, and up to 4 tasks per thread are queued. That figure, the tile size, the 3-flight lookahead and the
1/8 share of weight masks are untuned.

**Wrong guess.** The lookahead was meant to run `F * A` several flights early. The plan generates A in the stage that
sends E, so `F * A` can overlap only that one flight.
