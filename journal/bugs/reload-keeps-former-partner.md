# A reload kept the session with a former partner

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** A file that exchanged two followers was applied, `status` passed, and no scan was served.

**Cause.** The reload compared only the server's party.

**Fix.** It refuses another partner, as it refuses another mode.

**Cost.** Such a change needs a restart.

**Test.** `test_a_reload_that_gives_a_server_another_partner_is_refused` in `tests/test_reload.py`, which fails on 0.2.0.
