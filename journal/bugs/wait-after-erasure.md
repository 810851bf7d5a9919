# An upload kept waiting after its erasure

**Found by.** Independent testers of the spool and of the promises (models).

**Symptom.** It got `pending` at its timeout, if another gateway had erased it.

**Cause.** Only the erasing process ended its waits.

**Fix.** Each gateway reads its watched requests again when the spool's erasure number changes.

**Test.** `test_delayed_messages.py`: `test_erasure_ends_the_wait_at_another_gateway`.
