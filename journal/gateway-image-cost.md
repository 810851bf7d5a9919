# The CPU time of a large image in the gateway

## Problem

A gateway on 8 cores should serve 100 images/s of 3000x2500 16-bit pixels with one model, and 40/s with five, each with a report and an overlay. That
allows 80 and 200 ms of CPU time per image. `gateway/throughput.py` measured 178 to 196 ms, and 298 ms with five models. Its profile, with one model:

| Share | Part |
|---|---|
| 39% | The kernel, mostly page faults. A decoder's worker is a fresh fork, so it faults on each 4 KiB of 60 MB |
| 21% | JPEG-LS, which encodes the preview at the acceptance and decodes it for the overlay |
| 21% | Passes over all pixels: the window's table (twice), the histogram, the resize, the check of the bit count and the preview |
| 8% | Copying and zeroing |

The floor is about 15 ms: the 15 MB cross two sockets, and are read four times, at about 8 GB/s for one core.

## Changes

Figures in this section are single runs on 2 cores of Intel family 6 (Emerald Rapids), at a load average of 75 to 135 on 32 cores. They vary by about 5%,
so the gain of a small change is its function's share of the profile, times the total.

| Change | ms per image, before | After | Outputs |
|---|---|---|---|
| Huge pages for the worker's heap (`glibc.malloc.hugetlb`), and freeing DCMTK's copy of the pixels early | About 35 in faults | 9 in zeroing | Equal |
| Fractions of a level only for a pipeline that uses them, and a table of bytes | 11.4 | 2.9 | Equal |
| A histogram of 32-bit counts | 9.0 | 4.2 | Equal |
| The horizontal resize as two dot products of 16-bit halves, which SSE2 has | 7.1 | 3.7 | Equal |
| A vectorisable loop for the bit count | 3.6 | 1.1 | Equal |
| Vectorisable sums for the preview | 3.6 | 2.3 | Equal |
| The tint row by row, into the final picture | 4.6 and three copies | 3.8 | Equal |
| **These together** | **196** | **135** | |
| `splice()` to the worker, and a heap that keeps the overlays' pages | 127 | 122 to 130: no visible gain | Equal |
| Previews as residuals in Zstandard | About 125 | 90 | Same error bound |

All but the last took five models from 298 to 201 ms. The retained heap matters there, since each overlay faulted on 7 MB.
`splice()` stays because the decoder's parent then never has a file in its memory.

Huge pages need `transparent_hugepage` to be `madvise` or `always`, as in Debian.

## The preview's codec

Six real radiographs at 1,024 pixels, encoded and decoded. The first row's time is from the gateway's profile, and the others' from a Python prototype.

| Codec | kB | ms | Largest error | Decision |
|---|---|---|---|---|
| JPEG-LS | 77 to 120 | 39 | 2 levels | Each sample depends on its left neighbour, so nothing is vectorised |
| JPEG at quality 92 | 57 to 115 | 4 to 6 | 9 to 12 | It gives up the bound |
| Residuals from the row above, with zlib's Huffman code | 105 to 145 | 8 to 11, without the prediction | 2 | Slower than the next |
| **The same with Zstandard at level 1** | 96 to 153 | 3, without the prediction | 2 | Chosen. libtiff already needs the library |
| Keeping the accepted preview in memory for the overlay | | Saves half | 0 or 2 | Not built: a retry would send other pixels under one UID |

The price is a quarter more spool for an undelivered overlay, within the 200 kB that `twinfer plan` assumes.

A record's digest of its preview was that of the JPEG-LS stream, and it tells a resend from a correction outside the model's input. With another codec, each
resend of an image from before the upgrade would have counted as a correction, and got a second report. A digest of the Zstandard frame would repeat that
with each new version of the library. So new records have a digest of the uncompressed samples, and the gateway encodes JPEG-LS only to compare with a
record of release 0.2.1. In a run with that release's binary, resends of a delivered and an undelivered image were duplicates after the upgrade, and the stored overlay left.

## One decoding for all models

Models shared a decoding only if their whole preprocessing was equal, which two vendors' rarely is. Now one call of the decoder takes up to 8 preprocessings, and
decodes once for each windowing among them. The gateway therefore resolves all versions before it decodes. If that call crashes or exhausts its memory,
all its models refuse the file.

With five models that each crop another fraction, an image took 180 ms, against 1,102 ms in release 0.2.1. With one model it took 87 to 93 ms in three runs, against
166 to 174 ms. These are CPU times on 2 cores of a saturated Intel family 6 machine, with both versions running at once. [The gateway's rates](gateway-rates.md) continues on idle cores.

## What remains

- Before the new preview codec, an image took 129 ms as RLE, 171 ms as 12-bit JPEG, 187 ms as lossless JPEG, 550 ms as JPEG-LS, and 351 or 1,438 ms as lossy or lossless JPEG 2000.
- The codec's library dominates a compressed file. GDCM's lossless JPEG took half of such an image's time, and OpenJPEG nearly all of it.
- The worker zeroes 45 MB: the file, DCMTK's copy and the samples. A stream that lets DCMTK load the pixels on demand would save about 5 ms, but it
  changes how a truncated file is detected.
- A sealed memfd, which the design study proposed, was not built. Shared memory gets no huge pages by default, so its faults would replace the socket's copies.
- The tint uses SSE2, since `target_clones` needs an ifunc resolver. AVX2 would save about 2 ms per overlay.
- A 64x64 image still costs about 20 ms: two forks, tables of 65,536 entries, and an overlay of at least 512 pixels.

## Wrong guesses

- I expected the two socket hops to cost most of the kernel's time. They were a fifth of it, and page faults most of the rest.
- The design study's script cycled through six pictures, so the cache of decoded previews hid the decoding. The benchmark has 40.
