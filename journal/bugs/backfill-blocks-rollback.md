# A replaced version's backfill blocked the rollback to it

**Found by.** An independent tester of the core (a model).

**Symptom.** While live scans used the whole supply, `model activate` of a version that still had backfill exited with 1 after 30 s.

**Cause.** A version with only backfill yields the supply to live scans, so it got no bundle, which
[the activation's check](activation-without-bundles.md) took for a version that cannot be served.

**Fix.** A version does not count as backfill while it is being activated.

**Cost.** For that time, at most 30 s, its backfill shares the supply with live scans.

**Test.** `BackfillOfAReplacedVersionDoesNotBlockTheRollbackToIt` in `tests/simulation/contention_test.cc`.
