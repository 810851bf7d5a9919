# Checking syndromes instead of every OT

## Problem

Ferret's check took one AES block and three carry-less products per OT, and those products barely overlap with AES. In the
design study's roofline that is 2.7 of the 6.7 arithmetic cycles of an OT on Zen 5.

## The syndromes

The check's sums now run over 78 COTs per tree of 4,096 outputs, or 45 per tree of 512:

1. For each level `l` from 1 on and each `m < l`: the XOR of the left children whose parent has index bit `m` set, before
   bit 0 is cleared.
2. For each such level: the XOR of all left children. It finds a damaged base COT.
3. The XOR of the tree's outputs, after the LPN code. It finds a damaged table.

**Lemma.** Fix any corrections and any hash. Take the receiver's trees for two punctured positions, with `delta` added along
each path. If the sums of item 1 are equal, so are the trees. *Proof.* Take the first level that differs. Both trees hash equal
parents, so only the children of the two punctured parents can differ. The correction fixes the XOR of all left children, so
those parents are distinct, and both left children differ by one `d != 0`. The parents differ in some bit `m`, so that sum
differs by `d`.

Hence two different trees pass with one answer with probability 2^-128, as before. The lemma adds no assumption, and the check
itself remains unproved for half-trees. The sums cost two XORs per node: eight nodes are folded in registers, and the folded
values give the higher bits.

## Options

From the design study's prototype, in ns per OT and server on one core of a loaded Zen 5, with `ferret_b12`:

| Check | AVX-512 | AVX2 |
|---|---|---|
| A coefficient per OT | 6.9 | 10.2 |
| Coefficients as products of two short streams | 0.4 more than syndromes | |
| **Syndromes** | 5.7 | 7.7 |

[The kernels' entry](ot-kernels.md#the-second-kernels) has the product's figures.

## What it no longer finds

An even number of equal errors in one tree's outputs cancel in item 3. A flipped bit of the table is read 200 to 320 times in
a full iteration, so it passes only if each group reads it an even number of times. A flip in an output is a single error.

## Tests

- The prototype's test of a cheating sender passed with 55 of the 66 sums of item 1 removed, because an error in an early
  level also changes the last one. So the reference sender computes every sum from its definition, and the answers must be equal.
- `PositionsThatPassWithOneAnswerHaveEqualOutputs` tries every punctured position under wrong corrections. We first expected
  the number of distinct answers to follow the last wrong level. It is always the number of the last level's parents: after one
  wrong level, every later correction is wrong for the receiver too.
- Mutants without the last level's highest sum, and without item 3, fail.

## Zero rows

A matrix row whose ten taps pair up exposes four choice bits. Over 10^8 scans that had probability 2^-33 with `ferret_b12`, and
would have 2^-19 with `ferret_b9`. Such a row is now drawn again. The taps of 16 rows are generated as ten vectors, so five
XORs and one comparison find the rows whose taps sum to zero, one in 2^16 or fewer. Only those are examined.
