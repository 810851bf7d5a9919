# How the gates run on the CPU

Widths differ from layer to layer, and the dealer and the parties must agree on every stream and offset. So a gate is
described once, recorded as a circuit and compiled at plan time to straight-line programs over blocks of 512 elements.
A small SIMD interpreter runs them. Hand-written kernels would need one instance per combination of widths; a JIT
compiler would be a large dependency. Neither was built.

A first, unprofiled estimate was 57 ms per ResNet-18 scan for the party with the corrections, 39 ms for the other and
27 ms for the dealer. The guess was that instruction dispatch was the cost. It was wrong: `perf` put half of the time of
the party with the corrections in the loads of corrections and state. Each round reads only a part of each 17 KB block,
which the hardware prefetcher does not predict.

Nanoseconds per element of a 26-bit requantize gate on 2 million elements, minimum / median of 5 or 7 alternated runs.
The machine's 32 cores carried a load of 40 to 110, so differences under about 20% mean nothing.

| Step | With corrections | Seed only | Dealer |
|---|---|---|---|
| Start | 12.7 / 18.8 | 8.5 / 11.9 | 5.0 / 7.6 |
| Look-ups select on the highest bit first (36 multiplexers instead of 62 for 5 bits) | 17.6 / 19.1 | 11.2 / 13.5 | 4.8 / 9.4 |
| Each access prefetches the next block; transposition in two passes instead of five | 5.9 / 7.6 | 5.6 / 7.7 | 5.2 / 8.0 |
| Precomputed register offsets, and one load per message | 8.2 / 9.9 | 6.4 / 6.5 | 6.2 / 7.1 |
| Narrow words are packed in the state (26 bits per element) | 7.9 / 9.4 | 6.5 / 7.5 | 4.3 / 6.9 |

Only the prefetch is clearly above the noise. Packing costs about 10% where everything is in the cache. It stays because
the state is allocated, written and wiped for every scan, which this benchmark does not time.

Running each instruction on two blocks at once, to share its dispatch, gave 9.2, 6.8 and 7.9 ns against 9.7, 7.8 and
8.5 (medians of 7), and four blocks gave 9.5, 7.6 and 8.4. That is about 2 ms per scan and within the noise, so it was
dropped. With AVX2, AES runs on 128-bit vectors and takes as long as the interpreter for the party with only a seed.

A trap: GCC deletes a call to a non-inlined function that contains only `__builtin_prefetch`.

## Distance from the bounds

| Requantize gate, per element | Bound | Measured, best run |
|---|---|---|
| Seed only: 41 bytes of AES at 30 GB/s | 1.4 ns | 3.7 ns in the cache, 5.6 ns outside |
| With corrections: about 55 bytes of memory traffic at 30 GB/s (assumed) | 1.8 ns | 3.4 ns in the cache, 5.9 ns outside |
| Dealer: 47 bytes of AES | 1.6 ns | 3.7 ns in the cache, 4.3 ns outside |

In the cache, about 45% of the time of the party with the corrections was in the bit instructions, and 14% in
unpacking. An opcode for a whole look-up, and one program per role with the role's constants
folded, might gain a quarter of the gates' time. In a profile of a loaded server the interpreter, AES and packing
together had 13% of the samples, so that would be 3% of a server, and it was not built.
