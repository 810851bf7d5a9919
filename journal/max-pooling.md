# Max pooling

ResNet-18's first ReLU (803,000 elements) and its 3x3 pool with stride 2 (1.2 million comparisons) were a third of the
online bytes and 15 of 81 flights. The table is for both together, per scan, from `compare_gates`, which also gives CPU
times: 7 to 16 ms per server for every form but the adder, so CPU decided nothing. The input has 25 bits, shift 11 and
11 activation bits.

| Form | Flights | Online MB | Dealer MB |
|---|---|---|---|
| Wide tournament after the gate | 15 | 6.57 | 43.4 |
| Narrow tournament, widened at the last level (the first default) | 15 | 6.47 | 27.4 |
| Narrow tournament, then extend | 16 | 6.45 | 25.9 |
| Tournament before the gate, on 26-bit values | 15 | 6.50 | 39.7 |
| Three-way along the columns | 12 | 6.72 | 34.0 |
| Three-way along the rows, then extend | 13 | 6.57 | 29.2 |
| Three-way along both, then extend | 10 | 6.82 | 35.7 |
| Truncate, tournament, clamp | 18 | 5.44 | 22.2 |
| **Truncate, tournament along the columns, three-way along the rows, clamp** | **15** | **5.62** | **25.9** |
| Truncate, three-way along both, clamp | 12 | 5.97 | 33.5 |

The first seven forms are within 6% of each other in online bytes, and the first conclusion was that the stem had no
more to give. Pooling before the gate quarters the gate's elements but doubles the width of every comparison.

The gate can be split, though. Truncation alone opens only the bits that are shifted out: 16 online bits instead of 37.
The pool then compares 15-bit values instead of 13-bit ones, and the clamp runs on a quarter of the elements and widens
its output at no extra cost. That adds three flights. A three-way gate takes them back, and it is cheapest along the
rows, which have half the outputs of the columns. The chosen form beats the first default in both kinds of bytes at
equal flights.

Its two neighbours trade three flights (45 ms of about 1.45 s) against bytes. The tournament saves 1% of a scan's online
bytes, but an idle pair's latency is close to its 1.5 s target. Three-way along both axes costs 2% of the online and
10% of the dealer bytes. Neither was run on a cluster.

The reordering needs a 3-row window, a pool that is the activation's only consumer and has at most a third of its
elements, and at most 6 bits of headroom; the last two limits are estimates from bit counts. A 2x2 pool would also save
bytes, but has no three-way level to pay for the three flights, so it keeps the tournament.

Not built: opening each element once and taking differences in public. With stride 2 there are as many differences as
elements, so it saves nothing.

## The lowering

As of `8d5ae15f`.

In general a pool is a tournament of `max(u, v) = v + rectify(u - v)`, along the columns and then along the rows, in a
ring two bits wider than its values. The last level widens the result.

A strided pool of three rows that is the only consumer of a `Requantize`, as in the stem of ResNet and DenseNet, is
reordered: truncate, tournament along the columns, three-way gate along the rows, clamp. Truncation and clamping are
monotonic, so the result is the same, and only the pool's outputs are clamped. A maximum would hide an out-of-range value below a
lower limit or outside all windows, so such a layer is not reordered, here or in a narrow pool. Without a dealer the rows take a
tournament too. With one, the columns take a three-way gate as well if its three saved flights outweigh its bytes.

A single window of at least 32 elements, such as a softmax's row, is reduced in groups of up to 8. One gate compares each pair of a group, and a second selects
the candidate that has won all its comparisons. The cost model chooses the sizes: 197 elements take 10 or 11 flights in a deep model, against 19 to 21 in groups of 2.
