# Products of secret tensors

## Problem

Squeeze-and-excitation, LayerNorm and attention multiply two activations. A convolution's triple does not serve: its second mask is reused for
4,096 scans, and its digests cost 25.6 kB per output channel. With both masks fresh, that is 229 MB per scan for EfficientNet-B0's scales alone
(the design study, by formula). Times below are from one core of a loaded Intel family 6.

## The online step

| Option | Result |
|---|---|
| The convolution's single product, `(F + 2 B_i) (E + 2 A_i) / 2` | Needs `C` to include `A_i B_i`, and a spare bit. Products are at most 8% of these models' multiplications (formula), so halving them gains little |
| **`(x_i + e_j) y_i + A_i f_j`** | Chosen. `C` has only the cross terms, which is what OTs give. One formula serves all three kinds, and a sum of squares sends one message |
| No triple: the trees' corrections online, on the shares themselves | The same total bytes and no stored `A`, but 140 instead of 38 bits per element and all AES work on the critical path (formula) |

The evaluator, the servers and the dealer share one kernel, `accumulate_product()`.

## Scalar times vector

| Option | Bits each way per element at 38 bits |
|---|---|
| Digests per scan | 229 MB for EfficientNet-B0, or 46 MB with the scale folded into the next weights (the study) |
| One OT per bit of the scalar | 703; about 180 MB (the study) |
| **Punctured trees** | 105 to 313; 40 MB with the openings (the study) |

The study fixed 6-bit digits. `protocol_benchmark` showed that short vectors pay for the trees, not for the elements. Bits and nanoseconds per element, for both directions of one server:

| Vector | 1-bit digits | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|
| 49 | 703, 513 | 355, 645 | **313, 907** | 290, 1,363 | 279, 2,215 |
| 196 | 703, 270 | 256, 243 | 200, 317 | **168, 482** | 148, 732 |
| 12,544 | 703, 243 | 224, 152 | 164, 186 | 128, 269 | **105, 365** |

The plan takes the bold ones, which minimise about 14 ns per bit plus the time: the ratio of 14 cores to 1 Gbit/s.

- The receiver runs the sender's kernel on a tree whose punctured leaf is arbitrary, since that leaf has the factor 0. So no address depends on its digit.
- `sum(i r_i)` is a running sum of running sums, with no multiplication. Digits with at most 32 bits above them expand to 32-bit words, which halves the AES.
- Every node needs a key schedule. `Prg` computed its S-box in software, which was acceptable for one seed per scan. It now uses the AES instruction.
  A fixed-key hash would avoid the schedules, but needs AES to be an ideal cipher and loses the logarithm of a vector's length.
- The exchange writes vector after vector, and a `Gather` transposes the result during the scan. Writing in the tensor's order would switch keys at every element.

### The salt

The study's first trees had no salt. Its review found that one guessed seed can be tested against every tree's known siblings: 2^83 work for 10^8 scans, and 1,478 guesses
with 24-bit seeds and 12,000 trees. Each tree's counter now holds a 64-bit salt plus the index of its first OT. The salt is a pad of a spare OT, which the sender
publishes, so the exchange needs no source of randomness. A test runs the attack with 4-bit seeds, and two mutants drop either part.

### What failed

A long vector spans several tasks, and each first repeated the trees' messages. That is harmless, but the simulator and the fault tests treat any repeated
bytes as a reused mask, and that check is worth more than the simplicity. Sending them once would chain the reads: with LayerNorm's short vectors every task
shares a tree with the previous one. Each copy now derives its own mask from the OT's pad.

The first run on a real pair aborted. The gates and the OT kernel each supported 128-bit pads, but the job between them still passed 32 bits, and every unit test used ideal OTs.

## Sums of squares

| Option | Bits each way per element at 53 bits |
|---|---|
| **Gilboa's multiplication before the scan** | 663 and 153 ns, plus 53 online. At 38 bits: 333 and 101 ns |
| The same as a gate on the narrow shares | About 500, all online: 1.7 s more latency for ConvNeXt-T at 1 Gbit/s, and pads in the stored bundle (estimate) |
| Trees | A vector of one element gains nothing from 256 bits per level |
| The lattice | One digest per token, and no ring above 38 bits |

The sender's mask is the difference of its first pads, which saves one message. The OTs take 266 bytes per element until the exchange ends.
Not built: triples for the narrow shares with a correction for their carry, which would save about a third.

## Matrices

| Option | MB each way per head of 197 tokens (formula) |
|---|---|
| Scalar triples | Over 60 for `Q K^T` alone |
| One digest per key token | 5 for `Q K^T` alone |
| The study's: one digest for several heads, with prescribed zeros outside each head's channels | 3.4 with the openings. It needs a new kind of tile |
| **One digest for several columns of one head, as the taps of a padded window** | 3.3, and 3.7 with the openings. It is an ordinary convolution, so `src/lattice` did not change |

The review of the study ran an attack on a digest that covers two Products: a deviating server shifts its key, a gate turns the first product into the second one's factor, and
the digest becomes an encryption of a function of its own secret. One coefficient then fell into a fixed half in 0.4% of the trials for `x = 0` and 11% to 13% for `x = ±2^24`, against 50% with separate digests.
Here each Product runs its own exchange and each head is its own layer, so no layout can share a digest. A test pins that structure, and three mutants reuse a secret or a mask. The attack itself is not a test, since no code could run the layout that it breaks.

The guard bits of a matrix's `C` go through the records of the convolutions. Three exchanges run at a time, which bounds the digests in memory.

## The proof

Intervals gave a LayerNorm's product a ring of over 50 bits and a clamp. The study enumerates every table entry for three fixed patterns. `norm_bounds.cc` instead bisects the
range of the sum where the bound is worst. That accepts any sum of splines, and needs no rule that their windows are disjoint.
A first version rounded `sqrt(v)` up to an integer, which cost 27% for sums near 5. With a fixed-point root the bounds are within 20% of the largest values that the test finds.

## A missed allocation

A bundle whose triples are stocked before its pads allocates only the listed kinds of material. That list and the matrix triples were written at the same time, so
a real pair aborted at its first attention layer. The unit test and the simulator's scenario now use deferred pads.

## The shifted key as a test

At first only a test of the layout stood for the design review's attack on a digest that serves two Products. `AShiftedKeyRevealsNoActivation` now runs it on the real jobs,
with the online step in plain arithmetic. One server adds `a_0` to its key, which adds `u a_0` to the first result, and guesses that result from one coefficient of the second digest.
The test checks that the injected error is that term, and that the guesses are no better than a coin's. With one `u` for both Products, 200 of 200 are right.

## The construction

As of `8d5ae15f`.

| Kind | Exchange | Bits each way in a ring of `k` bits | At 38 bits | Largest ring |
|---|---|---|---|---|
| Broadcast | Per digit of a scalar's mask, OTs puncture a tree whose leaves expand to vectors (SoftSpokenOT's VOLE; Roy, 2022) | With digits of `d` bits, about `k^2 / 2d - k / 2` per element and `256 k` per scalar. The vectors' length selects `d`, up to 6 | 105 per element for vectors of 12,544, 168 for 196, and 313 for 49 | 56 |
| Sum of squares | One OT per bit of a mask (Gilboa, 1999). Each server receives for half of the elements | `(k - 1) (k - 2) / 4` per element | 333 | 56 |
| Matrix | The [lattice exchange](../docs/internals/generation.md#beaver-triples), with new digests for each head and scan | `matrix_layout.h` | About 3.3 MB per head of 197 tokens, for both products | 38 |

`src/protocol/triples/` has the algebra. The first two run in a bundle's last job, and their OTs count as the order's working memory:
266 bytes per squared element at 53 bits. Matrix triples run with the convolutions' triples, for three Products at a time.

### Privacy rules

- Each exchange has one message per server, which depends on no received value, and accepts any received bits. A crafted message can make a
  share of `C` depend on the reader's mask, so shares leave only under masks and nothing checks them.
- Each tree's generator has its own 64-bit salt. Otherwise one guess of a seed could be tested against all trees: 2^83 work for 10^8 scans of EfficientNet-B0.
- No digest covers two heads or two Products. A later Product's factor depends on the secret of an earlier one's digest, so a shared digest
  would let a server that deviates read activations.

The trees assume that AES-128 is a pseudorandom function. These exchanges and their composition are unaudited.

### The overflow proof

Intervals bound `x` and its scale `r` separately. If `r` consists of Splines and sums of `v`, the sum of the squares of `x`, the proof also uses the Euclidean
norm of `x * r`, which is at most the maximum of `sqrt(v) * |r(v)|` over the public tables. That bounds each element, and by the Cauchy-Schwarz inequality
each output of the next convolution. In a softmax, `V P` is at most `max|V|` times the sum `s` of the non-negative weights, so its product with
`r(s)` is at most `max|V|` times the maximum of `s * |r(s)|`. `src/model/norm_bounds.h` has the conditions.
