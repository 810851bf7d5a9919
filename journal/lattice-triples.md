# Triples from ring-LWE

Without a dealer, a pair must compute `B_0 * A_1 + B_1 * A_0` for 2.5 million outputs and 1.8 GMAC per ResNet-18 scan, and a
server that deviates must not be able to read scans. The [chosen protocol](../docs/internals/generation.md#beaver-triples) sends one
message per server that depends on nothing received: 10.3 MB per scan and 123 MB per weight mask. Its remaining noise
becomes one guard bit per output, which one OT removes for 4.3 MB.

## Rejected options

These figures come from the design's prototypes and formulas, not from this code. MB are each way per ResNet-18 scan, and
a sign marks a difference.

| Option | Numbers | Why not |
|---|---|---|
| Hints: send 1 to 3 fractional bits of `D s` instead of keeping a guard bit | -4.2 MB (formula) | A crafted digest gave 6,608 exact pixels of one scan (prototype) |
| Hints with cut-and-choose | One crafted channel of 64 gave a recognisable chest (prototype) | Too weak |
| Hints with a proof of each digest | Per mask 226 MB (formula) and 5.2 core-s (estimate) | Leaky LWE, wide Gaussian samplers and retries. Soundness was 2^-41 per mask, but 2^-12 a year without a retry limit |
| Hints with a vendor-signed digest | Nothing per mask; 123 MB stored per version | A vendor that is also an operator could read scans |
| No weight mask: digests of `W_i` | -20 ms (estimate), and no `F` | Not Beaver triples, and stored digest seeds can leak weights: one seed with two layouts gave 42 of 42 (prototype) |
| Noise so small that no guard bit is needed | About +13 MB; 540 MB per mask (estimate) | Degree 8,192 and multi-limb products |
| Returning ciphertexts, as in classical HE triples | 49 MB (estimate) | 51 to 61 bits of flooding, degree 8,192, batches of 128 scans |
| Triples from OT; from VOLE | 88 GB; 5 core-s (estimates) | Cost |
| Hashing activations online | -5 MB (formula) | No Beaver triples |
| Hashed masks: encrypt `B_i`, hash `A_i` | -7.6 MB; 564 MB per mask instead of 123 (formula) | A second scheme. Deferred until a measured pair is limited by its link |

## Comparison with the papers

Abram, Roy and Scholl's "Succinct Homomorphic Secret Sharing" was read in its overview and sections 3 and 4.2. Of Couteau
and Zarezadeh's inner products only the abstract was available, and Cheetah was not read.

| Their Figure 9 | Here |
|---|---|
| The hash `d = A x + B u`, with `B u` pseudorandom | The digest, with `B u = u a_0 + e'`, then rounded to 50 bits |
| `E = A^T w + e + (q/p) M` and `E' = B^T w + e'`, for a uniform `w` | The samples and the key, for a ternary `s`. `M` is chosen so that the top bits of `E` are zero, and they are not sent |
| Each party rounds alone, which fails with probability about `p T / q` for noise `T` | The noise may reach 1/4, and a guard bit makes the rounding exact |
| Each privacy game gives the adversary only the other party's message | The same, which is why no message may depend on a received value |

Their Theorem 6 derives matrix privacy from the pseudorandomness of `(E, E')`, and hasher privacy from that of `B u`.
Truncating or rounding a pseudorandom value keeps both. With `q` a power of two, the top bits are also independent of the
fraction. Nothing in the paper argued for a change. The limit of 101 bits against quantum attackers agrees with SEAL's table.

## What differs from the prototype

| Problem | The design said | Built instead |
|---|---|---|
| Sums of over 65,536 terms at 32 bits | Split them like a concatenation | That cannot work: the float64 error is a worst-case bound, which adds up over parts that are rounded together. The fractions' first 14 bits are multiplied separately and exactly, which fits 2^26 terms for a second float64 pass. ResNet-18 needs none |
| A tensor that a concatenation holds `m` times | The parts' variances add up | Its rounding errors are the same each time, so the budget multiplies the variance by `m`: 6 more fraction bits for 64 copies, against 3 for 64 different parts |
| Windows over 4,096 pixels | Treat covering windows as 1x1, and split others | One rule: a window is cut into rectangles with signed offsets on the opening's tiles. With degree 16 to 256 the tests use it constantly |
| Pixels in no tile | Give them a random mask | Tiles always cover the whole input, so none exists. A 1x1 layer with stride 2 on 56x56 pixels sends 3.6% more |
| `B_i * A_i` | A separate convolution, 20 ms (estimate) | One integer pass over `corrections - A_i`, on the weights that the fractions use. No second copy of `B_i` (45 MB), and no code for concatenations |
| Grouped and depthwise layers | A kernel of their own | A panel of 16 channels with zeros outside each group: up to 16 times the products, on layers that have few |
| 23 fractional bits | | 32, in a 64-bit word, which makes the fixed-point error 512 times smaller |

**Wrong guess: known answers would notice a missing error.** `e'` is 2^-48 of a digest's last bit, and `e` about 2^-38 of a
fraction's, so seeded messages are equal with and without them. `ADigestHasItsError` searches for a rounding boundary and
places the sums there. `KeysAndFractionsHaveTheirSecretAndErrors` uses 83 of the 100 bits, where about 10 of 524,288
fractions depend on their error.

The random layouts found one bug: a panel that ended at a group's boundary added its unused lanes' `u c_0` to the next
group's channels. The first Memcheck run had a control that tested an output in the padding, which is public, and so showed
nothing; the test now asserts that the results are tainted.

## Tests of each pitfall

`tests/generation_mutants/lattice.cmake` and, for 2 and 9, `supply.cmake` remove each protection and expect a test to fail.

| | Pitfall | Tests |
|---|---|---|
| 1 | A message depends on a received value | `ACraftedDigestChangesNoLatticeMessageOfItsReceiver`, `NoWriteTaskWaitsForAReceivedValue` |
| 2 | A share or a guard bit is sent or branched on | `ACraftedDigestTurnsGuardBitsIntoMaskBits` shows the leak, the first test of 1 that pads hide it, and `NoBranchOrAddressDependsOnASecret` |
| 3, 4 | `u` or `s` serves twice | `EveryDigestAndKeyHasItsOwnSecret`, `ADigestCannotBeWrittenTwice` |
| 5 | `u`, `e` or `e'` is missing or biased | `ADigestHasTheWeightsAndTheBlindingTerm`, the two tests above, `SamplerTest` |
| 6 | One server chooses the `a_j` | `EitherNonceAndTheMaskChangeEveryPublicPolynomial` |
| 7 | The mask is biased given the fraction | `AUniformSampleGivesAnExactlyUniformMaskAndFraction` |
| 8 | A skipped pixel has no mask | `EveryMaskBitVariesAlsoWhereNoWindowReadsIt` |
| 9 | The guard bits' exchange repeats | `NoRoundRunsTwiceOrBeforeItsInputs` |
| 10, 11 | A narrower layer's scale; no sign extension | `RandomNetworksAreExact`, `LayerKindTest` |
| 12 | An unfused product; too few fraction bits | `EveryTargetGivesTheSameTriples`, `FiveFewerFractionBitsGiveWrongOutputs` |
| | The noise of concatenated parts adds up | `ConcatenatedPartsShareOneBudget` |

## Time

[The last section](#costs-by-model) has the benchmark's ranges, which were taken while other processes
loaded all cores. An earlier run gave 2.0 s per mask and 168 ms per bundle. The prototype's kernels took 2.2 to 3.2 s, and
120 to 161 ms without bit packing and `B_i * A_i`.

A profile of a run at 203 ms per bundle gave about 46 ms for the float64 convolution (38 GMAC/s), 38 ms for the integer
one (46 GMAC/s; a [bare microkernel](ring-kernels.md) reaches 58 to 88), 40 ms for the NTT of `u` with its products, and
20 ms for packing and unpacking.

One run of each compiled model, with both parties on one core and every output checked against `ring::Convolution`. The
last three have random weights.

| | Planning | Mask | Bundle | Tasks per mask; per bundle | Wrong outputs |
|---|---|---|---|---|---|
| Chest ResNet-18 | 0.6 ms | 2.3 s | 0.22 s | 3,252; 417 | 0 |
| Fine-tuned ResNet-18 | 0.8 ms | 2.0 s | 0.17 s | 3,276; 431 | 0 |
| MobileNetV2 | 0.7 ms | 3.5 s | 0.40 s | 6,986; 1,190 | 0 |
| ResNet-50 | 2.5 ms | 19.5 s | 0.77 s | 24,120; 1,764 | 0 |
| DenseNet-121 | 8 ms | 15.5 s | 1.64 s | 25,970; 3,081 | 0 |

With the test-only degree of 64, a tiny model takes 48 us per mask and 27 us per bundle.

Not built:

- Caching the NTT of `u` would save 27 ms per bundle (prototype) and add 157 MB per mask.
- A weight polynomial has few terms, so a pruned NTT could skip 2 to 12 of the 12 levels. On 4 cores, each mask above
  already takes less time than its digests need at 1 Gbit/s.

## Shorter messages

MB per ResNet-18 bundle in rings of 27 bits. The two changes together took it from 10.32 to 9.74 (counted); the split is by
formula.

| Change | MB | Outcome |
|---|---|---|
| A row's right padding is the next row's left padding | -0.38 | Built. A pixel of padding costs a fraction and a correction |
| A key omits as many low bits as the noise budget has left after the fractions: 10 or more of 50 | -0.20 | Built. It sends a function of the former key, so privacy is unchanged, and the bound is still 10 deviations. `SixFewerKeyBitsGiveWrongOutputs` |
| Channels stacked by rows, which would also share the upper and lower padding | -0.4 | Another order of coefficients, which loses the shortened inverse NTT |
| A noise bound for uniform weights instead of the worst | -0.1 to -0.2 | It weakens a bound |

## Hashed masks

Not built. We ran the design's prototype: its nine checks pass. A 3x3 layer of 56x56x64 sends 0.12 MB per bundle there, where
ours sends about 0.95, and 20.6 MB per mask instead of 1.6. For 14x14x256 to only 16 channels it has 3.9 MB per mask against
0.4.

| Per ResNet-18 (formula) | Digests | Hashed masks |
|---|---|---|
| Lattice MB per scan | 9.7 | 2.9 |
| Scans/s at 112 MB/s | 2.3 | 2.7 |
| MB between a restart and the first bundle: mask, `F` and bootstrap | 200 | 640 |
| Their time at 112 MB/s | 1.8 s | 5.7 s |
| MB held per mask | 259 | About 700 |

The design asks for this step only if a measured pair is limited by its link. With four cores, [ours are limited by their
cores](two-party-profile.md). The step would also add 3.9 s to a restart that may take 10 s, and two masks would take 0.9 GB
more of the default 3 GiB, which is eight bundles of the pool.

## Costs by model

MB per server, counted from the compiled models, with short fractions and then without. `twinfer model inspect` gives a
bundle's whole traffic.

| Model | Digests: sent | Digests: held | Bundle: sent | Bundle: held while `TripleJob` runs |
|---|---|---|---|---|
| Chest ResNet-18 | 101; 125 | 290; 261 | 4.5; 9.1 | 49; 53 |
| U-Net | 138; 161 | 385; 345 | 17.5; 35.1 | 142; 153 |
| DenseNet-121 | 1,086; 1,315 | 2,029; 2,008 | 36.8; 71.0 | 373; 398 |

`build/release/bin/lattice_benchmark` on one core of a Zen 3, with AVX2. Ranges of six runs, for ResNet-18's layers in rings of 27 bits:

| | With short fractions | Without |
|---|---|---|
| The digests | 2.7 to 3.0 s | 3.9 to 4.7 s |
| A bundle | 230 to 243 ms | 279 to 344 ms |
