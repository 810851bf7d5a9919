# A pair with many models discarded most of its triples

**Found by.** A developer (a model), in a run of twenty models on separate machines.

**How it showed.** A scan cost 3.5 core-s instead of 2.2, and the p99 was 4.6 to 6.7 s. One model had only one pair.

**Cause.** The pool's division followed each study, and each burst evicted triples that were ordered again at once. The placement left its last free capacity on a pair that already had the last model.

**Fix.** See [Many models on a pair](../many-models.md).

**Test.** In `PlacementTest`, `AFullPairGeneratesLittleMoreThanItsScansUse`, `OnlyTheLastPublicationOfAModelStaysPrefilled` and `AModelWhosePairsAreAllSlowGetsOneMorePairUnlessTheFleetIsSlow`.
`AssignmentTest.EachModelHasTwoPairsInAFleetWithoutSpareCapacity`.
