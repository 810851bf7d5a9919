# The guide's commands overwrote a key, a backup and the live tables

**Found by** an independent tester of the operator's tools (a model), with `key_command_overwrites_spool_key` and with truncated dumps.

**Symptom.** Creating the database's key overwrote that of the SQLite spool. The restore committed a truncated dump over the live tables, with exit code 0, and gateways then
failed or ran without indexes. A failed dump replaced the previous one.

**Cause.** The shell and `pg_dump` write in place, and `psql` takes the end of its input for the end of the script.

**Fix.** The key's command sets `noclobber`, a dump gets its name only when it is complete, and the restore first looks for the dump's last comment. For those who use the
earlier command, a gateway refuses a database that lacks an index, since a dump ends with them.

**Rejected.** `pg_restore` with the custom format detects truncation, but cannot read the backups that operators already have.

**Cost.** About 15 round trips at the start.

**Test.** `test_key_command_keeps_an_existing_key` and `test_truncated_dump_is_neither_restored_nor_opened_and_replaces_no_backup` in `tests/test_spool_dump.py`, which run the guide's blocks.
