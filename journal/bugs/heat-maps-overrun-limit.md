# A backlog's heat maps overran the spool's limit and its volume

**Found by.** An independent tester of the clients and connectors (a model).

**Symptom.** With maps that are larger than the input, a backfill backlog ended at 197% of `spool_limit_mib`, and an urgent scan
got 507. On a small volume, 588 of 1,037 confirmed scans got no result.

**Cause.** A pending request counted with its input only. Since results keep their maps, nothing else bounded them.

**Fix.** The check of the capacity charges each queue its inputs or its results, whichever is larger. It computes that from the
queues' counts, so it also covers the backlog of an earlier format.

**Rejected.** A reservation in `used_bytes`: the recovery and the free-space check both take that for bytes on the disk.

**Cost.** Such a backlog is shorter. Once a spool has had such a request, each acceptance also lists the queues.

**Tests.** `OverlayStorageTest.BacklogWhoseHeatMapsExceedItsInputsStaysWithinItsPartOfTheLimit`.
