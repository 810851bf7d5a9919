# systemd would kill a slow start each time

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** With delayed reads, a gateway's page check took over 90 s, which is systemd's default limit. The kill
itself was not observed, since the tests have no running systemd.

**Cause.** The unit set no `TimeoutStartSec`.

**Fix.** It is `infinity`. A start that hangs raises `TwinferNodeDown`.

**Cost.** `systemctl start` waits as long as the node does.

**Test.** `test_the_unit_does_not_limit_the_time_of_a_start` in `tests/test_runbook.py`.
