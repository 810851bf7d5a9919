# A forced retirement on a stale minority deleted the active version

**Found by.** An independent tester of the core (a model).

**Symptom.** Only a pair that had missed a rollback was reachable, and listed that version as inactive. `model retire --force` exited with 1, and later deleted the active shares on all servers.

**Cause.** `--force` skipped the [check for a majority](stale-minority-undoes-change.md), and the [announcement](crossing-commands.md) too.

**Fix.** It skips them only for a version that the listing shows as activated. The vendor then intends to stop the model, which must also work on a minority.

**Cost.** Deleting an inactive version takes one more round trip, and needs a majority.

**Test.** `AStaleMinorityNeitherRetiresTheActiveVersion…` in `tests/model_lifecycle_test.cc`.
