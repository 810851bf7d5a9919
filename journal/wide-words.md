# Kernels for rings above 32 bits

## Problem

EfficientNet, MobileNetV3 and DINOv2 miss the tolerance in 32-bit rings, by 0.03 to 0.8 in the design study, and need up to 38 bits. Every kernel
of `ring` took `uint32_t`. Models that fit 32 bits must keep their speed.

## Options

| Option | Result |
|---|---|
| 64-bit words for every model | Doubles the memory of weights and tensors, and loses Winograd's transforms. Not built |
| Two planes of 32-bit limbs | Needs a widening product and two cross terms for every CPU, and a carry in every addition. Not built |
| **The word is a template parameter**, with `vpmullq`, or three `vpmuludq` on AVX2 | Built. Exact in 64 bits |
| **With AVX-512 IFMA up to 52 bits** | Built. One instruction multiplies and adds eight lanes |

GMAC/s of `ring_benchmark` on one core of a busy Intel host (family 6, model 207). AVX-512 has the range of four runs, and AVX2 one run.

| Layer | 32 bits, before | 32 bits | 52 bits | 64 bits |
|---|---|---|---|---|
| 3x3, 28 x 28 x 128, direct, AVX-512 | 26.3 to 28.9 | 26.1 to 29.6 | 29.5 to 37.3 | 9.2 to 11.1 |
| The same, AVX2 | 16.3 | 18.9 | 3.7 | 3.6 |
| Depthwise, 56 x 56 x 144, AVX-512 | 14.3 to 15.3 | 14.9 to 15.7 | 5.6 to 6.3 | 5.3 to 6.3 |
| The same, AVX2 | 8.5 | 7.7 | 2.5 | 2.5 |

So a dense layer of up to 52 bits is no slower than a direct one of 32 on a CPU with IFMA. The expectation had been a third of the rate, which
is what `vpmullq` gives. The depthwise kernel does not use IFMA.

Highway 1.0 has no operation for IFMA, and its target attribute does not list it, so the kernel has one line of inline assembly.
The bits above `ring_bits` then differ between CPUs, as they already do with Winograd's transforms. They must never enter a digest or a message.

Wide words have no Winograd kernel: the networks that need them have few dense 3x3 layers. On AVX2, separate accumulators for the cross terms
would save three of the eight instructions per product. That was not tried.

A packed block of over 32 bits is two narrow blocks, so the 32 unrolled packing kernels serve both words.
