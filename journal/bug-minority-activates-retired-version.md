# An unconfirmed activation of a retired version ends the model's service

**Found by.** An independent tester of the core (a model).

**Symptom.** One of three pairs missed the confirmed retirement of an inactive version. A rollback to that version reached only this pair, and exited
with 1. Once all servers were up, no hospital got a result, while `twinfer status` exited with 0 and `unserved_model_count` was 0.

**Cause.** A retirement reserves no sequence of the name's activation. The minority's activation therefore replaces the confirmed one on every server.

**Fix.** A retirement that reaches a majority also [renews](bug-unreserved-sequences-tie.md) the activation of another version, which supersedes every unconfirmed activation. An
activation that reserves its sequence later is at least ten renewals ahead, and an earlier reservation makes an unforced retirement fail. A server that holds a version that is both
activated and retired, as commands of 0.2.0 can cause, counts its name as unserved. So `status` fails, and `TwinferModelNotServed` fires.

**Cost.** The activation then depends on the retirement's certificate, and a stale minority's rollback to any version yields to the retirement.
`retire --force` still works without a majority or after an interrupted command, and then renews nothing.

**Test.** `AStaleMinoritysActivationYields…`, `ARetirementUndoesNoActivationOfAThirdVersion` and `AServerReportsAnActivatedVersion…` in `tests/model_lifecycle_test.cc`, and
`test_activation_on_a_stale_minority_yields_to_a_confirmed_retirement`.
