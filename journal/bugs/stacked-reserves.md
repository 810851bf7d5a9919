# A fast pair leaves a sixth of its memory unused

**Found by** the project's load test of a fast link, which had been given 1/48 of the memory instead of 1/64.

**Symptom.** At 42 scans/s the p99 was 4.2 s. About 52 scans ran, while 7 of 40 MiB stayed free or held waiting bundles.

**Cause.** Bulk scans left three bundles and the memory of three scans to live ones, although this pair replaces both within one
load report.

**Fix.** The reserve is less by the scans that the pair finishes per report. With ResNet-18 on the reference link that is none.
A scan counts as at least 1 s long, since a few fast scans may be a burst from the pool.

| Option | p99 with seed 0, s |
|---|---|
| Fewer bundles beyond what the memory can run | 3.4 to 3.6 |
| No reserve of memory | 3.01 |
| **Both reserves follow the pair's rate** | 2.2 |

With checksums in the frames, the p99 rose to 3.3 s: the pool still ordered the three bundles of the reserve, which took the memory of running scans. With
8, 5, 3, 2, 1 and 0 of them, it was 6.7, 3.9, 3.3, 3.0, 2.7 and 2.6 s. Those orders now follow the pair's rate too.

**Cost.** On such a pair a live scan can wait for one more report during a flood.

**Test.** `FastLinkIsUsedFromAColdStartWithScaledMemory`, which replaces its copy with 1/48 of the memory.
`FloodThatFillsTheMemoryLeavesOtherHospitalsTimely` passes with and without the fix, and guards the reserve's purpose.
