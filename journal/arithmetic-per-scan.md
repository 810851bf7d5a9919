# Arithmetic per scan

## Problem and method

A server used 0.32 s of CPU per ResNet-18 scan against a target of 0.20, about 40% of it arithmetic. Benchmarks of single
kernels keep their data in the cache, so `measure_scan` now runs whole scans of the dealer and both parties on one thread.

The host was shared, and one binary's medians differed by a factor of two within a minute. Small changes were therefore
compared by running both builds at once on one core and counting CPU time. Unchanged parts then mostly agreed within 3%.

## Result

Commit e4b5c9f against this version, alternated 5 times, in ms of CPU per scan. Each run has 15 scans. Freed buffers are
reused, so the figures have no page faults; with glibc's allocator those added up to 60 ms to a fresh weight mask.

| | Before: fastest; medians | After: fastest; medians | Longest task |
|---|---|---|---|
| Server with only a seed | 56; 86, 84, 89, 102, 116 | 33; 54, 45, 55, 48, 70 | 1.2 to 1.0 |
| Server with the corrections | 57; 88, 87, 89, 110, 114 | 34; 54, 45, 57, 50, 72 | 1.1 to 0.9 |
| Its convolutions | 32; 48, 48, 48, 56, 72 | 14; 24, 18, 26, 20, 32 | |
| Its gates | 22; 34, 33, 33, 45, 36 | 17; 26, 24, 27, 26, 35 | |
| A server's fresh weight mask | 24; 35, 33, 35, 40, 41 | 15; 22, 23, 24, 20, 26 | Opening: 3.2 to 0.12. Wiping: 3.2 to 2.2 |
| Dealer, cached mask | 31; 45, 48, 44, 54, 63 | 27; 43, 42, 44, 37, 53 | 2.5 to 2.2 |
| Dealer, fresh mask | 49; 74, 73, 74, 83, 97 | 34; 52, 50, 53, 45, 67 | 18 to 4.3 |
| AVX2, server with the corrections | 102; 139, 147, 180 | 59; 109, 104, 106 | |
| AVX2, dealer, cached mask | 59; 79, 86, 103 | 56; 90, 91, 101 | |

The dealer with a cached mask gains little, and nothing with AVX2.

## Each change alone

| Change | Gain per scan |
|---|---|
| [One product per convolution](one-product.md) | A server's convolutions from 57 to 33 ms (one run each, with page faults) |
| [Winograd's weights transformed at each use](ring-kernels.md) | About 2 ms per product, from the layers' medians. A fresh mask needs no finishing task |
| The dealer expands a single-use mask layer by layer | Removes its 18 ms task; its CPU time was not separated |
| Runs of bit instructions skip the dispatch, and the dealer's XOR and store are one instruction | Dealer 1.7 and 3.3 ms; servers under 0.5 |
| One packing kernel per width, for 250 KB of code | 0.3 to 1.8 ms of a server's gates |
| Prefetching the panels while a mask is written | 0.4 and 1.0 ms of its receiving tasks |
| Prefetching the operand of `multiply_add` | About 1 ms of a server's gates |
| Prefetching the next panel in direct convolution | Within the noise; dropped |

We expected the bit instructions to gain 2 ms on a server, since they had 40% of the interpreter's samples and half of
those were in the dispatch. They did not.

## Distance from the bounds

| Part | Bound | Fastest scan | Where the rest goes |
|---|---|---|---|
| Convolutions | 8.4 ms: 44 million vector products at 0.19 ns | 14 ms | Winograd's transforms, and accumulators that pass through the L2 cache |
| Gates, with corrections | 5 ms: 72 MB at the 15 GB/s that one core read | 17 ms | Bit instructions 3, wiping 3, the pool's gathers 3 |
| Gates, seed only | 3 ms: about 120 MB of AES at 38 GB/s | 16 ms | The same, and loads of state and messages |
| Fresh weight mask | 12 ms: `W_i` read twice, the mask written and wiped, at 15 GB/s | 15 ms | |

Each remaining item is a few ms of the 170 to 200 that a server uses in all, so the work stopped here. Compiled gates with
fused word operations are the next step.

## Both modes at 335c123

`measure_scan` on the chest ResNet-18, before the [cost model](cost-model.md) and the [short gates](short-gates.md). Generation is not included.

| Per scan and server; roles 0 and 1 | With a dealer | Without |
|---|---|---|
| CPU ms, medians of 3 runs of 15 scans | 33 to 38 | 48 to 59 |
| Longest task, ms | 0.5 | 0.5 |

Times are for one AMD Zen 5 core of a shared machine, with AVX-512. With AVX2, a server without a dealer takes 86 to 89 ms.
In 5 other runs:

| CPU time per scan | Fastest scan, ms | Medians of the runs, ms | Longest task, ms |
|---|---|---|---|
| Server, in addition with K = 1 | 15 | 20 to 26 | 2.2 |
| Dealer | 27 | 37 to 53 | 2.2 |
| Dealer with K = 1 | 34 | 45 to 67 | 4.3 |
