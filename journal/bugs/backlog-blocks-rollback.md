# A version's live backlog blocks the rollback to it

**Found by.** An independent tester of the core (a model).

**Symptom.** With a supply of one bundle in 12 s, `model activate` fails with "no pair got its bundles" while the pair serves that version.

**Cause.** Waiting scans take each bundle between two of the command's polls.

**Fix.** A bundle that a scan has taken since the preparation began counts like one in the pool.

**Cost.** None.

**Test.** `ALiveBacklogOnASlowSupplyDoesNotBlockTheRollbackToItsVersion` in `tests/simulation/simulated_lifecycle_test.cc`. It replaces the tester's script, which took a minute.
An independent reviewer (a model) found it stricter.
