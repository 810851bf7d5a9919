# Privacy review of the carry networks and the OT kernels

A model that wrote none of the code wrote this review. It is no audit.

## Method

It covers ab4c1b80 to 8065483b: the OT extension, the gates, the bundle's draft, the triples and the manifest. The reviewer compared the diffs with
[the security page](../docs/internals/security.md) and the earlier design review, and looked for a test of each new protection.

The existing tests of the OTs, the carry networks, the chained gates and the gates' views ran once and passed. Three transformers whose
attention biases differed by 2% were compiled, and their manifests were equal. Everything else is by reading.

## Not checked

No mutant was built or run, and the OTs' test that needs Valgrind was skipped. The LPN estimates, the unproved compositions of
[generation.md](../docs/internals/generation.md), and the arithmetic of the lattice kernels and of the pads' transposition were not verified. Of the
gateway, only the counts by device were read.

## Findings

None exposes a scan, a weight or a score to a server.

| | Finding | Smallest remedy |
|---|---|---|
| 1 | **Every vendor gets an unsalted digest of every version's labels** from `ShareStore::list_versions`. It can confirm a competitor's guessed labels, and see them change. The security page gives a vendor only names and version ids | Send it only to the owner, and test with a second vendor |
| 2 | The test of flipped corrections passes if exactly one block, such as the root key, is outside the transcript. That block's query equals the honest one, which the test does not collect. Only the reference and the known answer notice | Add the honest query to the set, and a mutant that does not hash the root key |
| 3 | The security page omits the counts by device, HL7 and the further destinations, and that a server learns whether a deadline is within 15 s. **If a device and view have one scan on a day, the counts keep its findings for 400 days, also after an erasure** | State these, the last also in `drift.md` |
| 4 | `collect_checksums()` is the only check of the guard chunks and guard states, and the reviewer found no test that damages one | Flip a bit, expect the refusal, and add a mutant |

## Verdicts

| Change | Verdict |
|---|---|
| Root offsets from one key per segment | Accepted. The key is fresh for each segment and follows the bootstrap, so a receiver cannot predict it. A sender has fewer choices than before. `no_fresh_roots` and `fixed_root_key` cover it |
| One transcript hash for eight groups | Accepted, with finding 2. The coefficients follow all corrections that they check, each syndrome has its own, and a partial last set is hashed too. `unhashed_groups` covers it |
| COTs stored as `s(x)` | Accepted. The map is linear and invertible, so trees and pads use the published hash. Another bit of `delta` is the fixed one |
| Transposed pads; keys drawn per segment | Accepted. The order is a permutation within a batch, and no counter repeats |
| Taps from five or six words | Accepted. No two taps share a bit, and zero rows are still drawn again. A test compares the taps in each published dimension |
| The receiver's restructured loops | Accepted. Masks select the punctured position, and no address or branch depends on it |
| Carry networks and chained gates | Accepted. They use only the builder's operations, which check each mask and abort on a second opening. The rank test covers planned networks, and two small chains are exactly uniform |
| The early opening of the low carry | Accepted. It uses the same OT once, one level earlier |
| Gate forms by service time | Accepted. They still follow from the manifest and `[link]` alone |
| Checksums kept during generation | Accepted, with finding 4. A flipped bit is found later, but before a result leaves |
| Sliced tiles, the digests' checksum, 16 open panels | Accepted. They change no secret's use. `unchecked_digests` covers the moved check |
| The shifted-key attack on matrix triples | The test that the design review required now exists, with a mutant |
| Attention biases, constant queries, centering and pruning | Accepted. Biases and queries are secret parameters. The manifest shows only bit counts of them, and the windows' offsets, which the security page lists |
| The size of the counts by device | Accepted. It does not depend on a result, and a test shows that |

## Afterwards

The developers fixed findings 1 to 3, with a test for 1 and the mutant `unhashed_root_key` for 2. Finding 4 has [two tests and two mutants](deep-latency.md#mutants-for-the-new-gates). The reviewer has not seen these changes.
