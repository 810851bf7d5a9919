# Short fractions

## Problem

The lattice messages were 9.3 of the 49.6 MB that a ResNet-18 scan sent each way, and 71 MB of DenseNet-121's. A fraction had 29 to 40 bits, because its rounding
error is multiplied by `B_i`, which is uniform in the ring. The weights themselves have about 10 bits of norm.

## Options

MB are each way per ResNet-18 scan. Figures of the design study are by formula or from its prototypes.

| Option | Result |
|---|---|
| **Digests of `W_i` modulo 2^64; both servers multiply by the sum of their fractions** | Chosen: 13 to 16 bits |
| Lifting stored 32-bit shares to 64 bits locally | A share wraps with probability `w / 2^32` per weight, and a vendor who avoids that leaks weights |
| Lifting them with a gate | Private and exact (design study), but a stored manifest has no norm. For the worst weights no precision exists for 9 of ResNet-18's 22 convolutions, and 191 of DenseNet-121's 237 |
| Bounding the norm by the declared widths | 18 of DenseNet-121's norms exceed that bound, by up to 8.7 bits (design study) |
| Computing the norm jointly | A deviating server offsets its share, and so tests weights |
| One lattice secret for all openings | -0.3 MB, but a crafted digest makes the privacy argument circular |
| Hashed masks after this step | -1.4 MB, for a third scheme and 78 MB more per mask; -12.2 MB and 612 MB for DenseNet-121. Not built |
| One bit less for one of the two servers, where the budget allows | -0.05 MB (formula). Not built |
| Short fractions for rings above 32 bits | The samples' errors limit twice the ring's bits plus the squared norm's to 112. ConvNeXt-Tiny has 105 and MobileNetV3 115 (counted). Not built |

So the older scheme stays for stored shares, wide rings, large norms and matrix triples. The compiler declares the norms, and publishing does not:
an old model file then keeps its checksum, its 32-bit shares and its version id, and the checksum gives each width its own seed.

## Result

Counted from compiled models. The other gains are in [the kernels' entry](short-fraction-kernels.md).

| MB | Lattice per scan, before | After | Fraction bits | Digests, before | After |
|---|---|---|---|---|---|
| Chest ResNet-18 | 9.30 | 4.70 | 13 to 16 | 125 | 101 |
| Fine-tuned ResNet-18 | 10.79 | 5.90 | 15 to 21 | 134 | 123 |
| U-Net | 35.05 | 17.49 | 13 to 20 | 161 | 138 |
| DenseNet-121 | 71.02 | 36.79 | 14 to 18 | 1,315 | 1,086 |

Digests are now rounded to two bits more than their opening's keys, instead of to 50. A share file doubles, and ResNet-18's digests hold 290 MB instead of 261.

**Folding the stem's stride** saves 0.25 MB more, in both schemes. The 224x224 input took 16 tiles with a 21 kB key each, and a stride of 2 used a quarter of their outputs.
As 112x112x4 it takes 4. A fold pads the window with zero weights, so it is limited to 64 added terms: folding 64 channels under a 3x3 window would add more products than it saves.

## What differs from the design

| The design said | Built instead |
|---|---|
| `C_i = v_i - (F + 2 B_i) * A_i`, so triples wait for `F` and take one more convolution | The scan adds the same term, so both omit it. Every message and output share is the same. The bundle says which form it has, because the choice of the scheme needs the lattice layout, which the plan does not know |
| With that, `W_i * E + v_i` would need no `F` at all | Not built: it would save 37 MB per 4,096 scans, and lose the comparison of both servers' weights and the one online path for both modes |
| Keys of `k + 15` bits, which allow 245 parts | Keys take the noise that the fractions leave: 4 bits more for 256 parts |
| Variances of a tensor's uses add up | The review found that equal weights add before they are squared. The factor of the number of uses stays |
| A prime `p` for keys and digests | Their top bits, modulo 2^64 |

## Digests for a whole session

Digests of `W_i` do not depend on the mask, so a mask takes those of an open mask of its version. A rotation then sends only `F`: 37 MB instead of 138 for ResNet-18,
and 32 instead of 1,118 for DenseNet-121, which no longer reserves a second 2 GB. At 4,096 scans per mask that is 25 kB per scan, so it matters for memory and for small
`scans_per_weight_mask`. It does not shorten a restart.

Both servers must agree on the reuse. The leader sends a proposal only after its ledger's sync, so the closing of the previous mask could overtake it, and the follower then waited for
new digests: 2 of 20 scans succeeded in `OneExchangeOfDigestsServesAllMasksOfAVersion`. A field in the record would not keep the follower's digests alive either. The leader now closes a mask only after its
successor's commit.

## What failed

- **The shares were checked too early.** Their checksum followed the opening of `F`, but the digests read them for longer, and `F` covers only the low words. The check now follows both. A first test flipped a bit at
  each frame of digests and never failed without the fix, since the tasks run ahead of the paced frames. The test now flips right after the check.
- **A false alarm of faulty memory.** An opening whose windows read only padding never releases its tiles, and the final checksum omitted them. No unit test compared checksums on such a layout; 4 of 2,000 simulated seeds found it.
- A first draft failed the digest job on a wrong checksum of the shares. That ends the session without reading the share from disk again, so it could repeat forever.

## Details as of 0.4.0

A fraction's rounding error is multiplied by the digested value. `B_i` is uniform, so a fraction needs 29 to 40 bits.
*Short fractions* need 13 to 21: the weights are shared modulo 2^64, the digests cover `W_i`, and only the short `W`
multiplies the errors. They apply if the manifest declares each convolution's norm, as a new model with rings of up to
32 bits does, and no sum of squares reaches 2^48.
