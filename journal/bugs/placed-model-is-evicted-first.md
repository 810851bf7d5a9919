# A pair evicted a placed model, and kept one that was placed elsewhere

**Found by** a developer (a model), with [other seeds](../seed-independence.md) of a simulator test.

**Symptom.** After a takeover, a model had no bundle on one of its pairs for over two minutes, while an idle model of other pairs kept its weights and bundles there.

**Cause.** A demand evicted the version with the oldest request, and a placed model without requests was the oldest. An evicted version evicts no other without a demand, so it did not return.

**Fix.** Among versions without live requests, those that are not active on this pair go first.

**Cost.** A published version that awaits its activation is evicted before an idle active one, so its activation may load it again.

**Test.** `OtherPairsTakeOverAtOnceOnDemandAndLaterWithoutAny` with seed 6, which was an expected failure. It passes on 16 seeds.
