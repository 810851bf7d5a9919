# With 256 active models, an idle server took a core, and a restart took minutes

**Found by.** A tester of the limits (a model).

**How it showed.** An idle leader took 1.1 cores. After a restart, 103 of the models had no result within 60 s.

**Cause.** Each update and each report compared every version with every other. Without dealers, versions started one at a time, however small they were.

**Fix.** See [Many models on a pair](../many-models.md#256-active-models). Large models still start in turn, since each fills the link for seconds.

**Test.** `PlacementTest.SmallModelsStartTogetherAfterARestart`, and `bench/fleet/active_model_limit.py` for the times.
