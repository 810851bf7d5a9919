# Review of the dealer-free mode

A model that wrote none of the code read it against its specification. **This is not an audit.** Exact results prove
nothing about privacy, so the review looked for mistakes that leave results exact, and for what a deviating partner can do.

## What was read

| Part | Checked |
|---|---|
| `src/ot/`, without its tests | Each step of the base OT, the bootstrap and an iteration; that table, tree and mask COTs are disjoint; the counters of tree keys, matrix rows, pad keys and roots; the order of the checks; wiping |
| `src/lattice/`, except `layout.cc`, the panel kernels and the transform's tables | One sampler stream per digest, key and tile; all three error terms; that no writer reaches a received value; the schedule's dependencies |
| `src/protocol/`: `ot_gates/`, `pair_bundle`, the gate and convolution steps | One mask per message; one OT block per slot; that the padding of a partial block of `E` is masked. The input bound is an ordinary extend gate with its own pads |
| `src/supply/`, the engine's jobs, the follower, the handshake and `failed_check_log` | Job order, ready frames, repeated and dropped orders, session resets, and the paths from a failed comparison to its file. No configuration reaches the test-only parameters |

| Source | Opened | Result |
|---|---|---|
| libOTe 63257aed, `MasnyRindal.cpp` | All of it | The same exchange. Ours also hashes the index and branch into the point, where libOTe has a TODO, and the transcript into the keys |
| emp-ot 4bef52e: `cggm.h`, `plane_check.h`, `mp_gadget.h` | Their comments, which restate the half-tree paper's Figure 3 and SoftSpokenOT's Figure 9 | The same tree, hash, key per tree and check per plane. Our bootstrap has an interactive challenge and sends the planes' hashes; emp-ot uses Fiat-Shamir and a digest |
| The papers | None in this review | [A second one](#against-the-papers) opened some of them |

No mistake was found in the OT, lattice or gate algebra, and no reused pad, seed or counter.

## Findings

The tests of 1 to 4 failed before their fixes, and the test of 5 fails with its mutant.

| | Finding | Fix | Test |
|---|---|---|---|
| 1 | A failed check was written by the ledger's executor, which the partner can keep busy. A crash before the write lost the failure. A pass shows at once, so a partner that can cause a crash had unlimited guesses | The loop writes and syncs the file itself, at most three times before the partner is refused | `AFailureIsDurableBeforeTheLoopHandlesAnotherMessage` |
| 2 | A leader could cause that crash: order a bundle, drop it, order its id again and drop it again. Both drops cancelled the first order, and the second one's callback then looked up an erased slot and threw. The crash itself was derived, not run | The source refuses the id of an order that still runs | `RefusesTheIdOfACancelledOrderThatStillRuns` |
| 3 | Only the leader accounted for the follower's memory. With a limit of 1 MiB, a follower accepted 200 weight masks and 200 bundles. This also holds with dealers | The follower ends the session when masks and bundles exceed twice its limit. A closed mask counts until its `F` and digests are complete. The leader no longer counts such a mask, which is why the factor is not 1 | `WeightMasksBeyond...`, `BundlesBeyondTheMemoryLimitEndTheSession` |
| 4 | A follower checked the count at a new handshake, and only then destroyed the old session, which can add a failure. That gave a fourth guess | A running session checks the count too | `ASessionEndsIfTheThirdFailedCheckIsCountedAfterItsHandshake` |
| 5 | The bootstrap's challenge was the AES encryption of a fixed counter, under the seed that also gives `delta`. One table of guessed seeds served all sessions, and the partner can restart sessions: 2^31 of them, a year on 64 pairs, leave about 2^97 work (formula). The receiver's seed had the same fault | Each stream's first counter is a hash of the session's context | `OneSeedGivesOtherValuesInEachContext` |
| 6 | `docs/security.md` gave 118 and 128 bits without saying that they hold for one target and by known attacks, and did not say that a partner can stop a server | Both are stated | |

`NothingReadsThePadsOfAFailedJob` passed without its protection. One check held both the OTs' verification and the presence
of the triples, and its message named both, so the missing triples satisfied the test. Each condition now has its own check.

Pitfalls 2 and 9 of the triples had no mutant, nothing tested that the guard bits' OTs are erased, and the source had no
test of its own. `tests/generation_mutants/supply.cmake` now has eight mutants: guard bits under zero pads, a validated guard
message, a repeated round, unchecked OTs, OTs that are kept, polynomials from one nonce, a failure that a closing
session does not report, and one context for both directions. A branch on a guard bit, added once in
`emit_product`, failed `lattice_constant_time_test`. The other rules were matched to existing tests and mutants by
name; those were not run again.

## Against the papers

A second model compared the C++ with the papers, by reading only. It found no defect. **It could not obtain the protocol figures
of Ferret, the half-trees, SoftSpokenOT or the hash, so those four remain compared only with other sources.** The texts were
third parties' conversions of the PDFs, with damaged formulas. No proof was checked.

| Paper | Opened | Compared | Finding |
|---|---|---|---|
| Ferret (2020/924) | Part of the abstract; a third party's notes | The notes' check equation | Agrees; LPN sizes unchecked |
| Wolverine (Weng et al.) | Text: 5.1, 5.2, 6.1 | Figures 7 and 8, batched check | Same equation and masks; notes 1 and 2 |
| Half-Tree (2022/1431) | Abstract | Nothing | No result |
| SoftSpokenOT (2022/192) | Start of the abstract | Nothing | No result for the bootstrap's check |
| IKNP (2003) | Start of the abstract | Nothing | The next row covers its matrix step |
| Masny, Rindal (2019/706) | Text: 3 to 5 | Figure 8; Figure 9, steps 1 to 3 | Base OT and `U_j`, `Q_j` agree; notes 3 and 4 |
| McQuoid et al. (2021/682) | Text: 3 to 7 | Figures 3 and 6, Theorems 9 and 11 | Agrees; note 3 |
| The hash (2019/1168) | Start of the introduction | The formula in emp-tool's comments | Same form, but no input tweak; note 4 |
| Abram, Roy, Scholl (2024) | Text: 3, 4.2 | Figure 9, Definition 19, Theorem 6 | Agrees; note 5 |
| Couteau, Zarezadeh (2022) | A third party's summary | Nothing | No result |
| HE security standard | Text: 2.1.3 to 2.1.5 | Tables 1 and 2, degree 4,096, ternary | 109 and 101 bits of `q`, as documented |

1. Wolverine, which the headers do not cite, shares authors with Ferret, and generalizes its check to any field. There the
   receiver draws the coefficients after the trees are sent, the sums cover the leaves of GGM trees, and an equality test
   compares them. Here the coefficients are Fiat-Shamir, the sums cover the LPN outputs of half-trees, and the sender answers
   with a hash. Its Theorem 3 therefore does not cover `extension.cc`. It does allow the receiver to generate the matrix.
2. Its Theorem 4 assumes LPN with static leakage (Definition 1): the sender may test one guess about the noise indices. The
   check here has that leakage too. `docs/security.md` describes the guesses, and now lists that assumption.
3. Masny and Rindal's Figure 8 has one OT, with a sender message per branch. One `A` for 127 OTs relies on McQuoid et al., who
   require the index and the branch in each key's hash; `derive_key` has both. Their key agreement assumes tagged oracle
   Diffie-Hellman (Definition 21), which `docs/security.md` now lists.
4. `hash_batch` hashes 512 OTs under one key without their index. Masny and Rindal's section 5.3 shows that a receiver who
   chooses its COTs then causes equal pads, and omits the index only for uniform COTs. Here no bootstrap COT is hashed, and
   every hashed COT includes a leaf under a fresh root from the sender (`EqualBaseCotsRepeatNoPad`). That is an argument and not
   their proof. Hashing bootstrap COTs, or removing the fresh roots, would require a tweak.
5. Theorem 6 needs a negligible ratio of noise to `q / p` for correctness, which the guard bit replaces. Its privacy argument
   uses only the two LWE assumptions. [The triples' entry](lattice-triples.md) lists the differences. The standard's tables
   assume Gaussian errors of deviation 3.2; ours are centred binomial, with 3.24.

## What remains unproved

- Half-trees under Ferret's check, the masks that ring-LWE samples define, the gates, and their composition. The LPN and
  ring-LWE estimates were not repeated.
- **Seeds have 128 bits and, outside the OTs, fixed counters.** A guess can be tested against the `F` of all weight masks at
  once, and against all fingerprints in a ledger's export. `n` targets cost up to log2 `n` bits, in both modes. Wider seeds
  or a salt in `ring::Prg` would remove that.
- A crash between a failed comparison on a worker and the loop's write still loses that failure, as does a crash while the
  disk refuses the write. A marker written before each session would close both, but would count every crash as a failure.
- The follower's bound is not a full account. It omits up to four incomplete orders, running scans and repeated loads of a
  version. A partner can refuse all service anyway.
- Data races were looked for only by reading.

## Peers without a dealer

These are the design study's figures, and were not repeated. It ran SPU 0.9.5 (CHEETAH, FM64, untuned) on the chest
ResNet-18 with secret weights and scan, on loopback with 2 cores per party: 283 s, about 450 core-seconds and 6.3 GB per
party, and 492 and 259 MB sent. It took the rest from abstracts and READMEs. Their bytes cover both directions, for which
it counted 117 MB for this design, and all of them show the weights to one party.

| Work | Reported cost | Exact results |
|---|---|---|
| OptiPrime (2026) | 299 MB and 39.8 s for ResNet-18, at 40 ms and 352 Mbit/s | No: it truncates at random and has 4-bit weights |
| Cheetah (2022) | 2.3 GB and under 2.5 minutes for ResNet-50 on a WAN | No: errors of one bit |
| Jaguar (2026) | Cheetah's bytes divided by 1.16 to 1.76 | It claims exact truncation |
| SecONNds (2025) | 420 MiB for SqueezeNet | One of its variants |
| Flash (2024) | Under 1 GB for ImageNet | It needs a retrained model |

## Details as of 0.4.0

A server that deviates learns nothing from its partner's messages. With dealers, each has a mask that only its sender
and the dealer know. Without, the argument replaces them by random bits in this order. No paper covers the whole.

1. Gate and guard-bit messages: each has pad bits of its own, and no plaintext depends on its own mask. This step needs
   the OT checks.
2. Each opening's key, fractions and `E`, from the last to the first. Its secret then affects no other message, so
   ring-LWE makes `A` uniform. A `Product` is replaced likewise, with its own digests or OTs.
3. The digests, whose secrets then affect no other message, so ring-LWE hides `B_i` or `W_i`.
4. `F`, which `B_i` pads. Output shares go only to the client.
