# Triples in rings of up to 38 bits

## Problem

The triple generator kept masks, weights and shares in 32-bit words, and its sums in fixed point with 32 integer and 32 fractional bits.
[Wide rings](wide-words.md) need 38 bits, which is the limit of `rlwe-4096-100`: at 39 the digests' rounding alone exceeds the noise budget.
A 38-bit weight times the 14 exact bits of a fraction fills a float64, so no two such products can be added exactly.

## Options

| Option | Result |
|---|---|
| More float64 limbs, as the design study expected | Three float passes and a 64-bit integer one. Not built |
| Sums of 128 bits | Doubles the largest array of a bundle. Not built: 26 fractional bits add 2^-27 per term to a budget of 1/4 |
| **The fraction's 14 exact bits join the integer word** | Chosen. 38 + 14 bits is exactly the width of AVX-512's 52-bit multiply-add, so one integer pass and one float pass remain, as in a narrow ring |
| A word size per opening | Saves memory in a model with few wide layers, for a branch in every step. Not built: a layout has one word size |

The messages, the parameters and the known answers of narrow layouts are unchanged.

## Measured

`lattice_benchmark`, one party's bundle for the layers of ResNet-18 with every ring at one width, on one core of a busy Intel host (family 6, model 207).
AVX-512 has three alternated runs, and AVX2 one.

| Ring bits | ms, AVX-512 | ms, AVX2 | Sent, MB | Memory, MB |
|---|---|---|---|---|
| 27, before | 301, 275, 279 | | 9.74 | 51.9 |
| 27 | 293, 283, 286 | 391 | 9.74 | 51.9 |
| 32 | 306, 289, 286 | 397 | 11.17 | 51.9 |
| 36 | 306, 292, 286 | 787 | 12.26 | 66.5 |

With IFMA a wide bundle costs what a narrow one does. AVX2 has no 64-bit multiply, and takes twice the time.

## What failed

Making the writers and the reader templates slowed the narrow ring: reading went from 15 to 18 ms, and writing from 40 to 44. Forcing `visit_samples`
inline brought reading to 13 ms. Writing stays at 43 ms, for a cause that was not found.

## Left

A narrow layout with split fractions takes two float passes and an integer one. It could merge its exact bits likewise.
