# `config check` accepted a file with which the gateway cannot start

**Found by** an independent tester of the operator's tools (a model), with `check_passes_file_that_cannot_start`.

**Symptom.** With another spool's key, or an `access_log_file` in a missing directory, `config check` and `config reload` succeeded, and the restart failed.

**Cause.** They read neither the spool nor the directories.

**Fix.** Both compare the key with the spool's, without a lock or a write, and check the directories of `access_log_file` and `tombstone_file`, except those that the first start creates.
`config reload` reloads first, since a revocation must not wait for a key that only the next start reads.

**Left.** The command may run as another user than the gateway, so it checks no permission. An unreachable database passes.

**Test.** `tests/test_storage_check.py`, which replaces the script.
