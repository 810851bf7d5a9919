# A slow model's flood makes other hospitals' scans late

**Found by** a developer (a model), in a measurement on separate machines and in the simulator.

**Symptom.** During one hospital's flood of DenseNet-121, ResNet-18's p99 reached 28.5 s, and 16 of 21 live DenseNet scans took over 20 s. A large
model's backfill made a small model's scans late above 55% of its capacity.

**Cause.** No order could pass a large bundle's, the slow model's scans took the link from the fast model's refill, and the flood took every slow bundle.

**Fix.** A slower model's orders are preemptible. Its bulk scans leave a study's bundles, and wait while a faster model's pool refills.
[The design](../preemptible-supply.md) has each change's gain, its cost, and what is still missed.

**Tests.** `LiveScansStayTimelyWhileOneBackfillBundleOutlastsTheirPool` was an expected failure, with 134 of 160 timely scans. `AFastModelsOrdersPassItsBundle` and
`ItsFloodLeavesTheBundlesOfAnotherHospitalsStudy` are new. `bench/fleet/run_scenario.py slow_model` runs the real case.
