# Merged spools refused equal resends

**Found by.** An independent tester of the spool (a model).

**Symptom.** Two spools had used one `Idempotency-Key` for different scans. After both had moved, 4 of 8 equal resends got 409.

**Cause.** The resend rule refused at the first unequal request.

**Fix.** It refuses only if no request under the key is equal.

**Cost.** None.

**Test.** `test_move_names_the_path_for_the_sqlite_key_and_keeps_equal_idempotency_keys`.
