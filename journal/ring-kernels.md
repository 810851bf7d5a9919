# Ring kernels

A server did two `uint32` convolutions per layer and scan, 3.5 GMAC for ResNet-18, and [now does one](one-product.md).
A bare AVX-512 GEMM microkernel
reaches 58 to 88 GMAC/s on one Zen 5 core, which is the roofline of direct convolution.

## Direct convolution

One Highway microkernel (`panel_product.cc`) multiplies up to 8 pixels by a panel of 32 output channels. Output pixels
are grouped into rectangles with the same taps inside the input. So there is no padded copy and no im2col buffer, taps
in the padding cost nothing (18% of a 3x3 layer at 7x7 pixels), and the same code handles strides, dilation and groups.
Only depthwise layers have their own kernel. The weight layout and `split_output` do not depend on the CPU.

Method: `taskset -c 0,1 build/release/bin/ring_benchmark --benchmark_min_time=0.04`, two runs on a shared Zen 5 machine
that was also compiling. Both runs are shown; they differ by up to 70%. Rates are GMAC/s and count the skipped taps.
Weights stay in the cache between iterations, which they will not do in a server.

| layer | prepared weights | with preparation (`kOnce`) | regions |
|---|---|---|---|
| 7x7 stride 2, 1 to 64 channels | 49, 43 | 52, 46 | 2 |
| 3x3, 56x56x64 | 65, 53 | 68, 58 | 4 |
| 3x3, 28x28x128 | 74, 61 | 59, 61 | 4 |
| 3x3, 14x14x256 | 68, 70 | 48, 68 | 4 |
| 3x3, 7x7x512 | 57, 89 | 12, 13 | 4 |
| 3x3 stride 2 (three shapes) | 41 to 93 | 34 to 80 | 2 |
| 1x1 stride 2 (three shapes) | 43 to 75 | 36 to 77 | 1 |
| 512x1000 matrix | 15, 15 | 2.9, 2.9 | 1 |
| depthwise, 56x56x144 | 10, 18 | 11, 18 | 1 |
| 32 groups, 28x28x256 | 21, 32 | 20, 30 | 1 |

The layers of ResNet-18 add up to 26 and 28 ms per pass. In one run, AVX2 gave 19 to 23 GMAC/s and scalar code 2.4 to
2.8. Preparing the 9.4 MB of a 7x7x512 layer takes about 7.5 ms, several times the convolution. The likely cause, not
profiled, is page faults and wiping of the fresh allocation.

## Winograd

Direct convolution was at its roofline, so only fewer products could help. The starting design allowed F(2x2, 3x3),
which needs 4 products per output instead of 9 and loses 2 bits of the ring. F(4x4, 3x3) needs 2.25, but its usual
points 0, 1, -1, 2, -2 and infinity lose 6 bits, and ResNet-18's rings have up to 29. The loss is the number of factors
of two in the differences of the points. Modulo 2 there are only three points (0, 1 and infinity), so six points lose
least when they fall two into each class: 0 and 2, 1 and -1, infinity and 1/2. Odd factors are invertible, so this
F(4x4, 3x3) also loses only 2 bits. In floating point these points would be a question of rounding; in a ring the result
is exact.

The first benchmark reused one copy of the weights, which stayed in the cache. A server reads each layer's weights once
per scan, from memory, and that decides the choice. It now cycles through 128 MB of copies. Times are microseconds per
layer on one core, as minimum / median / maximum of 7 alternated runs on a busy machine
(`ring_benchmark --benchmark_filter=repeated/3x3 --benchmark_min_time=0.03`):

| layer | direct | F(2x2) | F(2x2), prefetch | F(4x4) | F(4x4), prefetch |
|---|---|---|---|---|---|
| 56x56x64 | 1211 / 1820 / 3056 | 816 / 1291 / 2001 | 1005 / 1404 / 1527 | 504 / 1043 / 1439 | **512 / 877 / 1071** |
| 28x28x128 | 1214 / 1992 / 2766 | 765 / 1409 / 1585 | 806 / 1075 / 1417 | 560 / 900 / 1474 | **498 / 793 / 1112** |
| 14x14x256 | 1159 / 2602 / 2761 | 875 / 1523 / 2030 | 886 / 1285 / 1509 | 842 / 2033 / 2669 | **880 / 1061 / 1130** |
| 7x7x512 | 1446 / 1899 / 4155 | 1999 / 2672 / 4523 | **1127 / 1335 / 2162** | 1796 / 4341 / 7174 | 2196 / 3336 / 4688 |

- Without prefetching, Winograd lost on the deep layers, and we nearly kept direct convolution there. The first block
  of pixels read the weights in a burst at memory speed while the second block left the memory idle. Now each block
  prefetches half of the next matrix.
- The same prefetch in the direct kernel gained nothing (median 2788 against 1899 at 7x7x512, within the noise), and was
  removed.
- With preparation included (`kOnce`, one run), F(4x4) wins at 56 and 28 pixels (0.9 against 1.8 ms) and loses at 14
  (4.4 against 3.1 ms) and 7 (41 against 7.5 ms), so single-use weights take it only from 400 pixels.
- The cost is memory: ResNet-18's prepared weights grow from 45 MB to about 95 MB, per model share and per weight mask.

## Transforming the weights at each use

Stored transforms made the deep layers wait for memory, and a fresh weight mask needed a staging buffer and a finishing
task per layer. The kernel now transforms 16 input channels of one panel at a time, in the L1 cache. The odd divisors
moved to the output transform, so the weights' transform has only shifts and additions. A mask is written into its final
layout as it arrives and takes 45 MB. The rows `once/` and `repeated/` of the tables above no longer exist.

Microseconds per layer, minimum / median of 100, with weights from memory. Both builds ran at once on one core of a busy
machine and counted CPU time, so that they met the same noise.

| layer | Stored, AVX-512 | At each use | Stored, AVX2 | At each use | Products at the AVX-512 peak |
|---|---|---|---|---|---|
| 56x56x64 | 736 / 929 | 744 / 959 | 1321 / 1554 | 1284 / 1615 | 340 |
| 28x28x128 | 691 / 817 | 688 / 814 | 1084 / 1317 | 1144 / 1344 | 340 |
| 14x14x256 | 868 / 1253 | 827 / 955 | 1605 / 2072 | 1341 / 1569 | 450 |
| 7x7x512, F(2x2) | 1308 / 1745 | 1273 / 1521 | 2739 / 3523 | 2039 / 2429 | 800 |
| 7x7x512, F(4x4), now chosen | 2451 / 3444 | 1033 / 1274 | 3075 / 4624 | 1652 / 1898 | 450 |

| Step, each against the one before | Median time of F(4x4) |
|---|---|
| The 9 taps of a slice are adjacent, so the weights are one sequential stream | 0 to -8%. Kept |
| GCC's vector type for the accumulators. With Highway's, the loop had 16 extra moves and a spill | -6 to -11%. Kept |
| `-fno-tree-pre` instead | -1 to -8%; the moves stayed |
| Unrolling the 16 rows instead | +13 to +27% |
| Groups of 64 tiles instead of 16 | +17% at 56x56 |
| Slices of 32 channels | +5% |
| Prefetching products and inputs into the L1 cache | +1 to -10%, about 0.5 ms per scan. Dropped |

## PRG and bit packing

| bytes per call | VAES, GiB/s | AES-NI | OpenSSL (portable) |
|---|---|---|---|
| 64 | 5.8, 5.4 | 8.1 | 0.08 |
| 512 | 29, 20 | 8.6 | 0.6 |
| 4096 | 34, 23 | 6.3 | 2.9 |

Highway 1.0.3 has no AES on its scalar target and no key expansion, so the portable path calls OpenSSL and the key
schedule is a table-free S-box. AVX2 machines use 128-bit AES-NI even if they have VAES. Packing and unpacking together
run at 4.5 to 10 billion elements per second.

## Not built

One core ran these loops on registers, in ns per 512-bit step: multiply and add 0.19, `vpdpwssd` 0.17, `vpmadd52luq` 0.17,
multiply and three adds 0.34. The rest is arithmetic.

- **52-bit products (IFMA)** have 8 lanes: 0.34 ns per 16 products.
- **Winograd's inner product** takes one multiplication and three additions for two products: 0.17 ns, before its
  correction terms.
- **16-bit dot products (VNNI).** A 32-bit product takes 1.5 `vpdpwssd`, 0.25 ns. That can only win where
  `vpmulld` takes two micro-operations, as on Intel.
