# How the protocol is handed to the scheduler and the dealer

## Problem

Three programs must agree on one protocol: each party, which runs it in tiles and in any order, and the dealer, which
must produce exactly the randomness that the parties will read. If the three are written separately, a layout mismatch
gives wrong answers or, worse, a mask used twice.

## Options

1. A task graph per operator inside the scheduler. The scheduler would know convolution halos and pooling windows, and
   the dealer would repeat the walk over the graph.
2. Straight-line protocol code on coroutines, one per tile. Readable, but the cost of a model is then known only by
   running it, and a tile cannot start on a neighbour's partial result without more machinery.
3. A *plan*: each step declares its stages, its dependencies by unit range, its buffers and its dealer actions in one
   function. The scheduler sees only stages and byte counts. The dealer sees only a list of actions.

We chose 3 by argument and did not build 1 or 2. The costs that `model inspect` prints are sums over the same
declarations that the scheduler sends by, so they cannot drift.

## Details that mattered

- **Offsets.** `C = B * A` would cost one ring element per convolution output from the dealer. Treating every tensor as
  `share 0 + share 1 + offset`, with the offset known only to the dealer, makes this general: public linear operations
  apply to offsets as they do to shares, and the next gate's mask absorbs whatever sum arrives. Residual additions and
  pooling need no special case. An offset cannot pass through a convolution, since `F * offset` would need the dealer
  to know `F`; there it is shared explicitly.
- **Lazy expressions.** Sums, concatenations, pooling windows and the differences of a max pool are one kind of object,
  a list of terms with index maps. The consumer evaluates it in pieces of 16 blocks (32 KiB). A residual addition thus
  has no stage and no buffer.
- **`F * A` depends on the sending of `E`**, although it could run at admission. Run at admission, it would allocate
  every layer's output at once. Run behind `E`, it has a whole flight of idle time, which is far longer than it needs.
  The stage is gone since a party computes one product.
- **Dependencies are tested by laziness.** The test runs single units in random order, each pulling only its declared
  dependencies. A range that is too small reads a value that does not exist yet and changes the result.

## Ideas that failed on paper

- Open `E` in a 12-bit ring and widen it locally, to save 16 bits per activation on the link. The wrap term is a
  secret bit times a public bit that is known only online, so `B * wrap` cannot be prepared.
- One convolution per party instead of two. `B` known to one party forbids `F` being public; with `F` private, `F * E`
  is a new cross term. Every assignment that we tried leaves two products. That conclusion was wrong:
  see [One product per convolution](one-product.md).
- Absorb one of the gate's dealt ring values into `A`. `F * A` then needs shares of that value again.
