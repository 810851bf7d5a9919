# A simultaneous activation and retirement took a model out of service

**Found by.** An independent tester of the model lifecycle (a model); [the first fix](activation-of-retired-version.md) left this window.

**Symptom.** In a simulated sweep of the two commands' start times, 20 of 30 offsets left the version both activated and retired.

**Cause.** Each command checked a listing, and then sent a record that cannot be withdrawn.

**Fix.** A command announces its change with its last listing, and keeps those connections open until it ends. Of two commands
that reach one server, the later sees the other's announcement or its record, and sends nothing. Both may fail. A killed command's
announcement ends with its connection, at the latest after the idle timeout of 5 minutes.

**Rejected.** Repairing the outcome afterwards, by activating the previous version or by voiding the retirement, undoes a command that
may have exited with 0. An announcement with a lifetime would let a failed `retire` block a rollback.

**Cost.** `retire` lists once more. Servers and commands of 0.2.0 know no announcement, so with them the crossing is only reported.

**Test.** `CrossingCommandsTest` in `tests/model_lifecycle_test.cc`. `ARetirementFailsIfItsVersionWasActivatedAfterTheListing` asserted the
outage, and now asserts that the model stays in service.
