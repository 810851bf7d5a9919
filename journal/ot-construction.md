# OT generation: the construction

A pair without a dealer needs 127M random OTs per ResNet-18 scan, and one deviating server must learn nothing from their
generation. [The manual](../docs/internals/generation.md) describes the result, and [the kernels](ot-kernels.md) have their own entry.

## Options for the extension

These numbers are from the design study's prototypes and formulas. MB are each way per scan.

| Option | Numbers | Decision |
|---|---|---|
| Ferret, `ferret_b11` twice per matrix | 0.716 bits and 6.2 ns per OT, plus 1.0 to 1.5 ns for the check (prototype) | Chosen |
| The well-known Ferret sets with k = 452,000 and 32,768 | 89 and 93 bits by emp-ot's estimator, against 142.7 | Too weak |
| `ferret_b12` four times | 2.7 MB fewer; a bootstrap of 38 MB | Later. It is a value of `Parameters`, and [measured](ot-kernels.md) |
| `ferret_b13` four times | Another 1.4 MB fewer, 0.3 core-s more (prototype) | CPU |
| Dual codes, Silver, stationary noise | Up to 3 MB fewer (formula) | Their parameters keep changing, and Silver is broken |
| Chou-Orlandi base OTs; KOS's original check | | Not proved for OT extension; KOS's Lemma 1 is false |
| Comparing 128 sample OTs | Finds a flipped base bit in 0.2% of its first iterations (formula) | Too weak |
| Ferret's check on the leaves | Accepts about 290 invalid OTs after one flipped table bit (prototype) | The check is on the outputs |
| Base COTs as roots, as in the half-tree paper | 6% of pads repeat if the receiver makes its base keys equal (prototype) | Fresh roots, for one more block per tree |

## Changes to the study's design

| Change | Why | Cost |
|---|---|---|
| 190 segments of 10 groups, not 50 of 38 | A segment's groups are chained by their transcript, and 38 take over 2 ms. Ten are one task of under 1 ms, with no state between tasks. The answer is still one hash, so the sender still gets one bit per iteration | More mask COTs: the base has 78 groups instead of 75. That is 0.16% of the OTs, and 0.4 MB per bootstrap |
| The receiver sends the matrix's seed in its last bootstrap message | With a matrix from the nonces, the sender of the last nonce could search for a zero row, in about 2^85 steps. The matrix protects only the receiver, so the receiver may choose it | 16 bytes |
| The bootstrap exchanges the nonces itself | Freshness then depends on no other module | One flight per session |
| One 32-bit word per pad, not up to four | No gate uses more than 30 bits | |
| One base per direction, and no concurrent pad jobs | Segments wait only for the previous iteration's segments, so a ResNet-18 bundle has 12 flights, or 0.18 s, beside 0.8 core-s or more. Further bases would need their own iteration numbers | At most 5 bundles per second at 30 ms, above the link's 1.9 |
| The bundle's draft refuses use until the job accepts its pads | Pads are stored before their check, to hash them while they are in the cache. The order of the caller's calls was the only protection | |

Considered and not built: combining the segments' sums with a second set of coefficients, so that an iteration needs only
128 masks. It saves three groups of 1,900 and is a further unproved composition. Adding the sums without such coefficients
is unsound: a sender could search the segments' transcripts independently for errors that cancel.

The final acknowledgement protects no honest server, since a deviating receiver can send it anyway. It stays so that both
jobs fail when either check does, and costs one flight.

## Comparison with other work

The papers could not be retrieved. emp-ot at 4bef52e was read: `cggm.h`, and the comments of `mp_gadget.h` and
`plane_check.h`, and `docs/lpn-security.md`. The tree layout, the key per tree, the check per plane, the hashed answer and
the parameters agree. Its analysis covers an iteration that ends early, as a prefix of the samples. It releases outputs before
their check, derives the bootstrap's challenge by Fiat-Shamir and takes the matrix from the session id; we do none of these.
The base OT's flow agrees with libOTe's `MasnyRindal.cpp` at 0799c22.

## Tests

`testing/reference_sender.cc` implements the sender again, one block at a time, and records each key, matrix block and base
COT that it uses. The product must equal it on every Highway target, and it must use nothing twice. It also plays the
sender that guesses noise bits: each of 384 trials passes exactly if its guess is right. The same holds for 512 guesses of
bits of `delta`.

`tests/generation_mutants/ot.cmake` removes 18 protections, one at a time, and each mutant fails its test. Among them:

| Mistake that leaves results exact | Test |
|---|---|
| A base serves twice, so that queries reveal its choice bits | `ABaseServesOneRunOfEachStep` |
| A reducible modulus, which reveals `delta` in 8 iterations (prototype) | `FieldProductsHaveTheKnownAnswers` |
| The sender answers with its sums instead of their hash | `TheAnswerToAWrongQueryHidesDelta` |
| Segments share their masks | `EachBitOfTheQueryHasItsOwnMask` |
| Iteration numbers restart with each bundle | `EqualsTheReferenceOverSeveralBundles` |
| No fresh roots | `EqualBaseCotsRepeatNoPad` |

The simulator needs thousands of sessions, and a bootstrap of both directions takes 90 ms, most of it on the curve. So the
group is a parameter. The test-only group is the integers modulo 2^64, and both directions then take 0.7 ms with the same
messages and steps. Fewer base OTs would have needed a second layout of the planes.
