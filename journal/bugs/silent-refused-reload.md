# A refused reload raised no alert

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** `systemctl reload` with an invalid cluster file failed, but the node logged nothing, `status` marked
nothing, and no alert fired. The node lacked the file's revocation.

**Cause.** `config reload` checked the files, and returned before it sent SIGHUP.

**Fix.** It sends the signal in either case. That alone was not enough: the node read only the reloadable keys, so it would
have applied a node file that the command had called invalid. The node now runs the command's own check, `load_node_file()`.
An independent tester of the fix (a model) found that a misspelt path then failed the command and reloaded the node. A missing
file now sends no signal, and so raises no alert. Any other error says that the signal was sent.

**Cost.** A reload parses the files twice. A misspelt key in the node file now blocks a reload by SIGHUP too, with an alert.

**Test.** `test_a_node_shows_each_reload_that_config_reload_refuses` in `tests/test_reload.py`, which fails on 0.2.0.
