# Crafted shares could overflow a model of 0.1.0

**Found by.** A review of the journal and the documents' limits (by a model).

**How it showed.** Arbitrary shares gave inputs from -256 to 510, while the proof of such a model covers 0 to 255. A wrapped
accumulator [reveals weights](../input-bound.md).

**Cause.** The servers enforced the range that today's compiler proves, for every model.

**Fix.** For a manifest with the input encoding of 0.1.0, the servers enforce the declared range itself: a reduce gate, and a
rectify and an extend gate if the range is no power of two. Files, version ids and logits are unchanged, and no model is
refused for this.

**Rejected options and cost.** The reduce gate alone leaves up to twice the range, since 0.1.0 used any multiple of 255
levels. The gates add flights for those models only. The evaluation version is 4, so a pair's servers are upgraded together.
The unit tests' models had that encoding by default, and now have today's, which keeps their plans.

**Test.** `InputBoundTest.ModelWithoutProofForTheWiderRangeGetsOnlyItsDeclaredRange`, `tests/test_release_models.py` and
`tests/test_release_data.py`.
