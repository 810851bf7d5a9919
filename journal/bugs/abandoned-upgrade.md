# An upgrade could not be abandoned as documented

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** After the previous package was installed again, the server exited at its converted ledger. The backup
command also failed on a directory of 0.1.0.

**Cause.** The page ignored format changes, and the backup named a directory that 0.1.0 lacks.

**Fix.** The new section exports the ledger, moves the data directory away and restores the backup, as after a lost disk. No
format is downgraded. The backup excludes the databases instead of naming directories.

**Cost.** Failed checks and usage counts since the backup are lost on that server.

**Test.** `test_an_abandoned_upgrade_leaves_no_converted_file_and_loses_no_record` in `tests/test_runbook.py` runs the page's
commands. It replaces the tester's script, which has the former page's steps built in.
An independent reviewer (a model) judged it less strict, since it never starts release 0.1.0. So
`test_a_release_serves_again_after_an_abandoned_upgrade` runs the same commands between a release's server and this one. Like
the script, it needs that release's binary.
