# Ring kernels

A server does two `uint32` convolutions per layer and scan, 3.5 GMAC for ResNet-18. A bare AVX-512 GEMM microkernel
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

All figures here are arithmetic, not measurements.

- **Winograd.** F(2x2, 3x3) needs 4 products per output instead of 9 and loses 2 bits. F(4x4, 3x3) needs 2.25. Its usual
  points 0, 1, -1, 2, -2 and infinity lose 6 bits, but with 0, 2, 1, -1, 1/2 and infinity each denominator has one
  factor of two, and odd factors are invertible, so it too should be exact for 30-bit rings. It makes the weights four
  times as large, which probably rules it out at 7x7 pixels and for `kOnce` on deep layers. Row bands are already
  multiples of 4, and `Convolution` already receives `ring_bits` and `WeightUse`, which it ignores today.
- **16-bit dot products (VNNI).** A 32-bit product takes 1.5 `vpdpwssd`, against one `vpmulld`. That can only win where
  `vpmulld` takes two micro-operations, as on Intel.
- **Prefetching** the next panel, for layers whose weights come from memory.
