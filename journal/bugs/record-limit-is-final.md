# The limit on records blocked every retirement for good

**Found by.** An independent tester of the model lifecycle (a model).

**Symptom.** After 4,094 retirements, `retire` and `restrict` failed, so no version's slot could be freed.

**Cause.** All records counted toward one limit, and none is ever removed, since its version could return.

**Fix.** The records of a stored version and copies from the same operator are exempt. Retirements count separately from the
other records, and revoked ones do not count.

**Cost.** The records grow by one per published version, without a limit. An inventory may now have 64 MiB.

**Test.** `TheRecordLimitBlocksNoRecord…` in `tests/model_lifecycle_test.cc`.
