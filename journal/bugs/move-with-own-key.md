# `spool move` named no remedy for a spool with its own key file

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** The move failed with "another key", and the gateway refused to start without it.

**Cause.** One setting names the keys of both spools. The move already preferred `spool.key` in the data directory, but nothing
said so.

**Fix.** The error and the runbook name that path.

**Cost.** None.

**Test.** `test_move_names_the_path_for_the_sqlite_key_and_keeps_equal_idempotency_keys`.
