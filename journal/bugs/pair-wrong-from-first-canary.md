# A single pair that was wrong from its first canary on was never found

**Found by** the design of [canaries](../canaries.md), and a review of the documents' stated limits (a model).

**Symptom.** With one pair and a lasting fault in its scans, a gateway delivered wrong scores without a verdict. With two pairs it stopped both.

**Cause.** A canary was compared only with other pairs and with the pair's own past.

**Fix.** The compiler evaluates the canary, and keeps the result's digest in the model file. Each version's manifest has `SHA-256(k0, k1, digest)`, where `ki` is a hash of the secret salt of party i's share.
A server sends its key with each output share, so a hospital can check the commitment, and a server, which lacks 128 bits of its input, learns nothing from it. The share's format is unchanged, and clients of 0.3.0 ignore the fields.
The vendor's result has one vote. It stops a single pair that contradicts it, decides between two, and is outvoted by two that agree. The manifest also has a checksum of the canary's input,
so a client that quantizes it differently compares only the pairs.

| Rejected | Why |
|---|---|
| The digest in the manifest | A server could search for the logits |
| 16 bits of it, the first form | A server must learn nothing of the weights |
| Any contradiction drops the pair | A verdict covers all models, so one vendor's damaged file would stop every pair |
| Evaluating at the publication | A model file of an earlier release would get another version id, and could not restore a lost share |

**Cost.** One evaluation per compilation, and 18 bytes per output share. A wrong commitment stops a pair that alone answers the canary, until a person readmits it.

**Left.** Versions that were compiled before have no commitment. A fault that is intermittent, or that the fixed input misses, still needs further canaries. A verdict of which every copy is lost is a limit:
the gateway's state then equals that of one that has not yet seen the fault, and no server may hold the verdict, since no hospital may remove a pair.

**Test.** `test_a_gateway_judges_a_single_pair_by_its_first_canary`, `TheVendorsCommitmentFindsAPairThatIsWrongFromItsFirstCanary` and `AWrongCommitmentStopsNeitherTwoPairsNorAClientWithAnotherInput`.
