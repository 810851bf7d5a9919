# A restart waited for the plans of inactive versions

**Found by.** A tester (a model).

**How it showed.** Beside six retired versions of a network with 48 blocks of LayerNorm and GELU, a restarted follower served a small model after 39 s instead of 2.

**Cause.** The model store built every stored version's plan before it started.

**Fix.** A start builds only the plans of activated versions. Every other version enters the catalog without one, so it is listed, counted, retained and copied as before. A thread then
builds those plans: first that of a version which has become active or which a load awaits, and those of retired versions last.

| Option | Why it lost |
|---|---|
| Faster plans | Three quarters of the time build the chosen circuits of the splines, whose tables differ. Caching the choice would save a fifth |
| Store each plan's sizes | They depend on the build and the configuration, so the restart of an upgrade would gain nothing |
| Add a version to the catalog only with its plan | Meanwhile a request for it would fail as unknown, and the server would copy its share again |

**Left.** A start still waits for all active versions' plans, since the placement needs their sizes. An upload's plan is still built in the store's queue, where loads and lifecycle records wait for it.
Until a plan exists, `twinfer status` of 0.3.0 reports its empty digest as another plan.

**Test.** `ModelLifecycleTest.AStartWaitsOnlyForActivePlansAndALoadMovesItsPlanAhead`, and the script `planning_delays_restart`. The simulator's servers also start in this way.
