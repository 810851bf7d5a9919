# A revoked retirement could not be repeated

**Found by.** An independent tester of the model lifecycle (a model).

**Symptom.** After a theft, `retire` failed with "no reachable server has version", and a returning pair spread the share
again.

**Cause.** The listing omitted a version that only a revoked record named.

**Fix.** The listing has it. `model list` still prints no row for it.

**Cost.** None.

**Test.** `test_a_revoked_retirement_can_be_repeated` in `tests/test_model_records.py`.
