# The documented restore did nothing after a failover

**Found by.** An independent tester of the operator's tools (a model), with `restore_command_meets_standby`.

**Symptom.** With the gateways' two-host URL, `psql -1 -f FILE URL` reached the standby, restored nothing, and exited with 0.

**Cause.** libpq takes the first host that answers, and `psql` ignores errors in a file.

**Fix.** The guide's command asks for a writable server, and stops at the first error.

**Test.** `tests/test_spool_dump.py`, which runs the guide's commands with the standby first in the URL.

**The script** read the commands from the guide's prose, and expected 404. A copy that runs the guide's shell blocks and expects 410 for the lost request holds.
