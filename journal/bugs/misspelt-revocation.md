# A misspelt or misplaced revocation was ignored

**Found by.** A reviewer of the journal and the manual's limits (a model).

**How it showed.** A reload succeeded with `revokd_serial_numbers`, or with the right key in a pair's table, and the
certificate stayed valid.

**Cause.** Nodes ignore unknown keys of the cluster file, so that a later release's optional key stops none of them.

**Fix.** An unknown key that contains `revo` or `serial` is an error everywhere. One typing mistake cannot destroy both.
Refusing every unknown key of an organisation was the other option: it misses the misplaced key, and breaks the promise about
later releases. A short serial number under the wrong organisation stays without effect on the intended certificate. It is a
valid revocation of that other organisation's certificate, and the file lists no certificates to compare; `certificate show
--cluster` confirms a revocation.

**Cost.** A later release cannot add an optional key with those words.

**Test.** `test_a_node_shows_each_reload_that_config_reload_refuses` in `tests/test_reload.py`.
