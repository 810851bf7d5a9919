# Vector checksums

## Problem

The checksums against flipped bits took 4.4% of a saturated server's CPU time on Intel family 6, and 107 of 1,840 ms per scan in the design study. The compiler had
vectorised their loops only for SSE2.

## Options

| Option | Result |
|---|---|
| One vector sum per instruction set, with a prefetch 4 KiB ahead | Chosen. `ring_benchmark` sums 73 to 76 GB/s from the cache and 12 to 13 GB/s from memory, on a loaded machine |
| Loading each vector with `memcpy`, as the study's patch did | Fine with AVX-512. With AVX2, GCC 12 split it into two stores and a load, which stalled: about 8 times slower, and 85 ms per bundle |
| Widening 32-bit values | Not needed: one sum of whole words and one of their high halves give the same value |

The sums are still 3.8% of a server's now shorter profile. That is the memory's latency: a bundle is read once when it is complete, and once after its use.
A checksum per chunk, kept while the chunk is written, would remove the first pass. It was not built.
