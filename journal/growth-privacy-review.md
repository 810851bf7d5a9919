# Privacy review of short fractions, the OT stream and the new operators

A model that wrote none of the code read the changes from 9d6d5e8 to 71d5d260 against `docs/security.md` and the review of the designs.
**This is no audit**, and it used no papers. *Run* means on the unchanged programs, or on the module tests with one mutated source. The rest is derived.

We found no flaw in the servers' protocol. We found one timing leak in a client, one unstated function of the weights in manifests, and five protections without a test.
Each finding describes the reviewed commit. Its **Done** paragraph is by those who changed the code, and the reviewer has not checked it.

## Verdicts

| Design | Verdict | Reason |
|---|---|---|
| Overlapping pad jobs | No leak found | No correction changes a choice bit, and each query has its own masks. Checks pass in order, and nothing reads a pad earlier. Tests detect unordered checks (run) |
| Syndrome check (test 11) | No leak found | Tests detect omitted syndromes (run). We did not derive the lemma again |
| LPN sets and their negotiation (12) | No leak found | Zero rows are redrawn, and tests detect kept ones (run). A partner can force the smallest set; the stated level covers every set |
| Pads of up to 128 bits | No leak found | Tests detect wrong upper words (run). A pad with too few words fails an assertion |
| Deferred pads, pool of triples | No leak found | An order removes its stored triples, which are bound to a mask and a role. Tests detect a second use (run) |
| Short fractions, 64-bit shares, shared digests (1 to 4) | No leak found | No writer reads a received value, each digest has a fresh secret, and the share seed covers the norms. Each of the four changes has a mutant, which we did not run |
| Matrix triples (14) | No leak found; **finding 3** | Each Product has its own samplers and each head its own digests. The design review's attack is no test; a test of the layout replaces it |
| Scalar triples (15) | No leak found | Tests detect a salt without the tree's index, a salt from a used OT, and repeated leaf offsets (run). Only a known-answer digest detects a reused block of OTs (run) |
| Square triples | No leak found; **finding 3** | The receiver lacks one pad of each OT, and sends nothing |
| OTs from a dealer | No leak found | Each correction is the receiver's own pad, or is masked by the other party's stream |
| Wide rings, Spline, long gates, Threshold (5), grouped maxima | No leak found in what we read | The tests of the view include the spline, threshold, sign and conjunction gates and wide rings |
| Manifests | **Findings 2 and 4** | |
| Mask results (rule 2) | **Finding 1** | The spool's records have one size for every result |
| Placement (rule 2) | No leak found; **finding 4** | Its inputs are model sizes, memory and readiness, and no result |

## Findings

### 1. `infer` shows a server the out-of-range bit of a mask model

`InferRun::submit_scan` builds a result's JSON on the event loop, before it starts the next scan. Only the printing is on another thread. An
out-of-range result skips the sigmoids and the JSON, so the next request comes earlier. A deviating server chooses what that bit tests.

A relay in front of one server recorded only times and sizes, with `--concurrency=1` and the test model's two masks of 224 x 224.
Each row has 20 scans of each kind in random order, and the same scan followed each (run).

| Model | Median delay after scan A | After scan B | Area under the ROC curve |
|---|---|---|---|
| B is out of range | 17.3 ms | 6.2 ms | 0.98 |
| The same, repeated | 14.8 ms | 5.3 ms | 1.00 |
| With clips, so both are in range | 18.1 ms | 16.6 ms | 0.65 |
| The same, repeated | 17.3 ms | 17.3 ms | 0.47 |

The difference should grow with the cells, of which a model may have 42 times as many. A higher concurrency was not measured; the loop stalls for the same time.

**Change:** pass the logits to the printing thread, and build the JSON there. **Test:** the loop's work for a result does not depend on the bit.

**Done:** `infer` builds the JSON on its printing thread (2fd5b3e3), and the relay's measurement no longer separates the two cases. No committed test covers it.

### 2. A truncation's `minimum` is an exact function of the weights

`lower_truncation` writes the proved lower bound of its input to the manifest, unrounded. Before, each `Requantize.minimum` was 0 or a negative power of two.
`security.md` promises only the "rough size" of weights and activations.

Adding 0, 0.01, 0.03, 0.04 and 0.05 to the biases before a LayerNorm gave -2567, -2557, -2536, -2526 and -2516 (run; 0.02 selected another scale).
A transformer with one block has nine such values of 8 to 20 bits (run). We did not separate those that follow from public tables alone.
That recovers no weight tensor, but it is a fingerprint that lets a server or hospital test a guess of the weights.

**Change:** round the bound down to two or three significant bits, or state it. **Test:** a small change of the biases leaves it equal.

**Done:** the bound is rounded down to a power of two, so it shows a bit count, as the widths do. That adds at most one bit to a
truncation's width, and usually none to a symmetric range, which already needs that bit. Two or three significant bits would show more to save it.
The roundest value that fits the unchanged width costs nothing, but is exact whenever the range fills that width.
The compiler's first estimates of flights and bytes for ViT-Ti and ConvNeXt-T are the same with both bounds.
`TruncationPublishesOnlyBitCountsOfItsBounds` tests it, with the mutant `exact_truncation_minimum`.

### 3. Five protections have no test

The code is right in each case. Each mutant leaves results exact and passed the listed tests (run). The simulation and the multi-process tests were not run on them.

| Mutant | Effect | Passed | Missing test |
|---|---|---|---|
| `matrix_triples.cc`: `next_stream_index_++` becomes 0 | Digests and keys share secrets and errors, so their difference is an unblinded function of the right mask | `supply` | Two seeds from one `ExpandedRandom` differ |
| `matrix_triples.cc`: the right mask keeps 32 bits | In a ring of 38 bits, the top six bits of a share are unmasked | `supply` | Every bit of both masks varies in the widest ring |
| `square_triple.cc`: `get_ot_block(unit_index)` becomes block 0 | Masks repeat in each unit, which reveals differences of activations | `supply`, and the product tests of `protocol` and `pipeline` | No block of masks repeats over three units. The same for the scalar triple |
| `triple_draft.cc`: no `consume_piece` | The OTs stay in memory until the draft ends | The same | As `ErasesItsOts` of the guard bits |
| `extension.cc`: the consumed base is not wiped | It and the corrections give the pads again | `ot` | `next_cots` is zero after an extension |

`FactorsLeaveOnlyUnderFreshMasks` also has neither a matrix Product nor a ring above 32 bits.

**Done:** each has a test, and a mutant in `tests/generation_mutants` that fails it. `FactorsLeaveOnlyUnderFreshMasks` is unchanged.

| Mutant | Test |
|---|---|
| `equal_digest_and_key_secrets` | `WritersOfOneExchangeDrawDifferentSeeds` |
| `narrow_matrix_mask` | `BothMasksFillTheWidestRing` |
| `one_square_ot_block`, `one_scalar_ot_block` | `NoMaskRepeatsAcrossUnitsOrOtBlocks` |
| `kept_triple_ots` | `LastTripleRoundErasesTheOts` |
| `kept_consumed_base` | `WipesTheConsumedBase` |

### 4. What `security.md` omits

It states the norms, the tables' ranges and the delay of a program that waits for a mask. It does not state:

- That a table shows any learned scalar inside its function, and that a stem's four classes each have their own widths and norm. `models.md` has the scalars and the widths.
- That a `Gather`'s offsets are public. Those that we read follow from shapes and resampling alone.
- That a hospital learns a model's pairs and a pool's deficit, and that during a shortage a vendor learns the memory that all models need and all pairs have.
- That the first LayerNorm's lower limit makes the out-of-range bit an oracle on the norm of the first layer's output, with valid pixels. The exact
  reduction of the input does not close that case. This is derived, and no attack was run.

Test 5 of the design review asks that flipping every sign changes no manifest. That holds for `value_bits`, which the test checks. In a small compiled model it
changed eight other widths, shifts and scales, since the function changes (run). Those show sensitivities, which the document states.

**Done:** `security.md` states each item of the list. The oracle on the norm remains.

## Not reached

- The lattice's noise bounds, security levels and Fourier kernels; the OT bootstrap.
- `spline_gate.cc`, `window_bits.cc` and the long gates' descriptions. For those we rely on the tests of the view.
- Whether the norm bounds of the overflow proof hold for crafted inputs.
- Most of the repository's own mutants: we ran four, and each was detected.
- The timing of the gateway and of `load` with masks; the client's routing by placement; the version loader and the memory arbiter.
- Constant time of the new kernels.
