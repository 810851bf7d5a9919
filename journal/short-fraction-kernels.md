# Kernels for short fractions

## Problem

The triples took 255 ms of a ResNet-18 scan's CPU time on Zen 5, against an estimated floor of 130 (design study). [Short fractions](short-fractions.md) replace a float64 and a 32-bit
convolution by one modulo 2^64, for which the study measured 41 GMAC/s with AVX-512 and 6 with AVX2. It expected digests to take twice the time.

## Options

| Part | Option | Result |
|---|---|---|
| Polynomial products | The NTT modulo 50-bit primes | 196,000 operations per transform, and three limbs per sample (counted) |
| | **A complex FFT in float64** | Chosen: 67,000 operations, and two limbs. Samples and blinding terms are exact. `u c - D s` need not be, and its error joins the noise budget |
| | Storing the transform of `u` | 157 MB more, read for each bundle. Not built |
| Convolution | Splitting `W_i` into a float64 and a 32-bit part on AVX2, as the study proposed | Corrections need a third product. Not built |
| | **Winograd's F(4, 3) in 64-bit words** | Chosen: 0.66 G multiplications instead of twice 1.74 G (counted). It loses 2 bits, so IFMA serves up to 50. On AVX2, one 32-bit multiplication gives both cross terms |
| Digests | Three limbs of 22 bits | Only 8.5 deviations from a wrong rounding at 4,608 terms (formula) |
| | **Four limbs of 16 bits, or direct products up to 24 terms per polynomial** | Chosen. The direct ones are the convolution kernel on the public polynomials, and serve 1x1 layers on 14x14 pixels and more |
| Flipped bits | **Checking each panel after its last use** | Chosen for both schemes, instead of reading the whole mask again in one task |

## Measured

`lattice_benchmark` on Zen 3 (family 25, AVX2), one core each, with other benchmarks on other cores. Ranges of six runs, in ms. Both columns
check panels at their use, so that change's own gain was not measured, nor was the prefetch in `read_samples`.

| | Without short fractions | With |
|---|---|---|
| ResNet-18: a bundle | 279 to 344 | 230 to 243 |
| ResNet-18: digests | 3,934 to 4,739 | 2,719 to 2,998 |
| One block of each stage of ResNet-50: a bundle | 229 to 255 | 219 to 237 |
| The same: digests | 5,150 to 5,927 | 2,669 to 2,900 |

On a loaded Intel host (family 6) with AVX-512, a ResNet-18 bundle took 151 ms instead of 288, in one run each. Zen 5 was not measured.

`bench/pair/restart.py` on that Zen 3, with 14 cores per server, 5 Gbit/s and 30 ms. Three alternated runs, whose candidate still had the prefetch below. DenseNet-121 has random weights.

| Seconds to the first result | Without short fractions | With | Target |
|---|---|---|---|
| ResNet-18 | 5.34, 5.15, 5.00 | 4.69, 4.74, 4.73 | 4 |
| DenseNet-121 | 21.9, 20.6, 20.0 | 16.3, 17.9, 16.6 | 14 |

Both targets are missed on this CPU.

## What failed

- **Spreading the prefetch of a batch of digests over the FFT of `u`** gave 228 to 244 ms against 230 to 243. It is reverted.
- **Folding the stem** saves bytes, but no measurable time: 228 to 244 ms against 236 to 239.
- **Wrong guess: AVX2 would gain as much as AVX-512.** By operation counts we expected about 110 ms on Zen 3. With AVX2 on the Intel host, the two multiplication loops take half of a bundle's time.
- GCC copied and spilled the AVX2 accumulators while they had Highway's types, also with an `asm` barrier. Plain vector types took a bundle from 286 and 301 ms to 267 and 276 on the loaded Intel host. The Zen 3 runs precede that.
- A first AVX2 profile spent 21% in the checksums: GCC split a 32-byte `memcpy` into two stores, which stalled the load after them.

## Left

Each panel transforms its Winograd inputs again, which is 6 to 9% of a bundle. Two bundles could share the FFT of `u` and one pass over the weights and digests. The other scheme's integer product has no Winograd.
