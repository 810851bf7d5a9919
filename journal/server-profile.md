# A saturated server's CPU time outside the OTs

## Problem

[CPU time limits a saturated pair](capacity-figures.md), at 62 to 72% of its link. No profile of a whole server had followed the OT stream
and short fractions. An idle scan had also become 9% slower than in 0.2.1.

## Profile

`perf record -e cpu-clock` of the leader for 25 s, user and kernel, under `bench/pair/capacity.py` with ResNet-18, one core per server,
1 Gbit/s and 30 ms. The CPU is a loaded Intel of family 6, without performance counters, and `TWINFER_INSTRUCTION_SET` selects the kernels.
Each column is one run. Equal builds differ by 10% in total time, and by up to 15% in a stage's share. The later commit also has
[other OT kernels](ot-roofline.md) and other gates.

| ms per scan | `ab4c1b80`, AVX-512 | AVX2 | `31bb9ddf`, AVX-512 | AVX2 | Floor with AVX2, by formula |
|---|---|---|---|---|---|
| OTs | 1,061 | 1,073 | 684 | 735 | |
| Storing pads, without transpositions | 51 | 43 | 37 | 30 | 10: 96 MB at 10 GB/s |
| Triples: convolution | 70 | 170 | 59 | 132 | 75: 640M vector operations on three ports at 2.8 GHz |
| Triples: FFT | 64 | 65 | 57 | 69 | 28: 155M operations on two ports, or 16 for 157 MB of digests |
| Triples: samples and the rest | 28 | 23 | 23 | 24 | |
| Online convolution | 40 | 44 | 36 | 49 | 30: 674M products, three operations per 8 |
| Gates, transpositions and packing | 72 | 91 | 68 | 86 | |
| Checksums | 67 | 58 | 41 | 49 | 14: one read of the bundle and of the prepared weights |
| Wiping, copies and `malloc` | 97 | 73 | 66 | 73 | |
| OpenSSL: TLS, and the OTs' SHA-256 | 109 | 82 | 53 | 64 | |
| Kernel | 94 | 65 | 59 | 67 | |
| Event loop, transport and the rest | 77 | 53 | 49 | 53 | |
| Total | 1,830 | 1,840 | 1,230 | 1,430 | |

**The OTs are over half, and no other stage has more than 9%.** Call graphs of `ab4c1b80` showed that the OTs' SHA-256 was 39 ms of OpenSSL's
row, and that `write` was half of the kernel's. On loopback that includes the receiver's TCP and its wake-up.

One run with 12 cores per server and 5 Gbit/s, on cores that other programs shared, had nearly the same shares. Locks took 0.4%. The passes over a
bundle took longer, 17 ms instead of 8 for its first checksums and 56 instead of 39 for the gates.

## Changes

Own gains are from those profiles and from `lattice_benchmark` on the Intel CPU, in ms per scan. Most are single runs.

| Change | Before | After |
|---|---|---|
| **AVX2 multiplies products of up to 48 bits in two parts.** `vpmuludq` takes the low 32 bits, and one `vpmaddwd` both 16-bit cross terms of 8 channels. That is 13 operations per 16 products instead of 17, and Intel runs `vpmulld` as two | 137 | 95 |
| **Tiles are stored in slices of 8 channels.** The pixels of a 512-channel tile were 4 KiB apart, so a Winograd tile's 36 loads shared one cache set. The input transform, AVX2; AVX-512 | 19; 15 | 14; 10 |
| **The loop that reads the digests also sums them.** The checksum then covers the values that were used, and 157 MB are read once. The triples' checksums | 13 | 9 to 10 |
| **The digests' prefetch is spread over the FFT's butterflies.** The FFT of `u` with AVX2, alternated three times. AVX-512 gains nothing, and [Zen 3 gained nothing](short-fraction-kernels.md#what-failed) from an earlier attempt | 41 to 42 | 36 to 37 |
| **A pad's transposition covers only its bits**, rounded up to a power of two. Before, up to 4 bits took one pass each, and more took all 32. With AVX2 | 31 | 14 to 19 |
| **A draft keeps each chunk's checksum from its writes.** The pass over a complete bundle is gone | 8 to 17 | 0 |

The last change moves one check. A bit that flips in a chunk during generation used to end the session when the bundle was complete. It now does so
after the chunk's last use and before any result leaves, like a bit that flips in the pool. `AFlippedBitInAnUnfinishedBundleCostsOnlyASession` is
unchanged. The guard chunks, which no scan reads, are still checked at the end of generation.

## Together

`ab4c1b80` alternated three times with the same commit plus only these changes, on a VM with 32 Zen 3 cores (family 25). **Its host was busy**: the
virtual CPUs waited 96 to 160 s per run of the pair. So the rates, 5.1 to 5.6 scans/s before and 5.2 to 6.6 after, show nothing.

| | Before | After |
|---|---|---|
| Core-s per server and scan, saturated, 14 cores and 5 Gbit/s, windows of 18 s | 2.10, 2.13, 2.10 | 1.92, 2.00, 2.09 |
| `lattice_benchmark`, a ResNet-18 bundle, ms | 203, 188, 203 | 169, 198, 204 |
| Its multiplying tasks, relative to its unchanged writing tasks | 9.1, 9.0, 8.8 | 8.0, 7.8, 7.5 |
| The bundle on the Intel CPU, alternated twice: AVX2; AVX-512 | 265, 264; 145, 140 | 208, 214; 135, 130 |

The median CPU time per scan fell by 5%, and the runs range from 0.5 to 9%.

## What failed

| Attempt | Result |
|---|---|
| Non-temporal stores of the pads, without prefetch and without the atomic addition | Storing and gates together had 7.3% of the profile, before and after. Reverted |
| A table in place of the binary search for an OT block's location | No gain shown. About eight dependent loads remain, and the LPN code evicts each from the first-level cache. The table stays |
| Huge pages for all of `malloc` | 8% of `lattice_benchmark` in one run, but at most 1% of a server's profile. [They stay off](buffer-cache.md#huge-pages) |
| Waking a worker at once for a queued background task, instead of one per 500 µs | We suspected that rule of the large pair's 8% idle time. In the busy Zen 3 runs it served 3.6, 5.7 and 4.8 scans/s, each less than the run before it. Not merged. The idle time stays unexplained |
| Inlining the AVX2 multiplier's loop | GCC 12 kept the direct convolution's 12 sums on the stack, with intrinsics and with `asm` |

## Not built

Gains are by formula, with AVX2.

| Option | Gain, ms | Why not |
|---|---|---|
| One online convolution of `2^f E + psi` in 64 bits, and none in the triples | 50 | A scan's own convolutions take three times as long, so the pool absorbs less of a burst |
| Two bundles share the FFT of `u`, the weights' transform and one pass over the mask | 35 | Both jobs must be open at the same task, which couples their due times |
| Float64 products of the fractions alone, and a separate pass for the padding's corrections | 17; 30 if a sum is exact only with high probability | A second kernel and a second split of the weights, for AVX2 only |
| AES-GCM with VAES | 20 | OpenSSL 3.0 lacks it, and [our own provider was removed](tls-copies.md#replaced-by-ssl_write_ex) |
| Checking and wiping each plane of pads at its last load | 15 | Needs each plane's last use from the circuits, and a release that does not wipe |
| Four panels share one input transform | 10 | Up to 1.2 MB more to wipe per task |
| Ending the FFT of `u` at the opening's pixel stride | 4 | Saves 3 of 11 levels on average, and changes the known answers |
| Winograd's algorithm for stride 2 | 0 | Its transforms cost as much as the 57M products that it saves |

None of these exceeds 4% of a scan, and together they are about 12%. The larger part of the remaining time is in the OTs.

## The idle scan

The 0.13 s are flights, and no CPU time. With [long gates](long-gates.md), `twinfer model inspect` gave ResNet-18 88 flights instead of 0.2.1's 80, and
predicted 1.58 s instead of 1.46. Four gates of the first stage took five flights each. Eight flights are 0.12 s at a 30 ms round trip, and
the long gates save 1.7 MB. No run measured the idle scan without them. At `31bb9ddf` the plan has 91 flights, and the prediction is 1.63 s.
