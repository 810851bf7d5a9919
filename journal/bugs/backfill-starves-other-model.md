# Backfill on a large model takes another model's supply

**Found by** an independent tester of the secure computation (a model).

**Symptom.** Without dealers, 18 to 24 of 78 live scans of a small model were refused during another hospital's backfill.

**Cause.** The next order went to the emptiest pool, whatever its bundles cost and whoever waited.

**Fix.** Orders go to the version that recently had the least of the supply's time, and to backfill last. The leader learns the
priority from the clients' demands, since late scans are bulk too. That order alone served 73 of 80 live scans in the test,
because backfill still filled a dealer's window. Backfill now also orders nothing while a live version has an unpaced order. The
cost is slower backfill.

**Test.** `BackfillOfAnotherModelGetsOnlyTheSpareSupply`.

## Two orders at once

Some live scans were still late on few cores. A pair generates its two orders in sequence, and backfill could take both once the live
pool was full. It now has one open order while another version has live scans. In simulation the slowest live scan fell from 1.25 to
0.40 s, with 11 backfill results in both runs (`GenerationForALargeModelsBackfillLeavesLiveScansTimely`).

One bundle cannot be aborted, so live scans are still late if it outlasts their pool. Interleaving two bundles' OTs would be a feature.
The expected failure `LiveScansStayTimelyWhileOneBackfillBundleOutlastsTheirPool` shows that. It replaces the tester's script, whose verdict
depended on the machine's load: it held on 2 and on 3 cores before this change. That has [since been fixed](slow-models-flood-starves-others.md).
