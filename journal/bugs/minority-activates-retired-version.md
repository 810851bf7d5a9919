# An unconfirmed activation of a retired version ends the model's service

**Found by.** An independent tester of the core (a model).

**Symptom.** One of three pairs missed the confirmed retirement of an inactive version. A rollback to that version reached only this pair, and exited
with 1. Once all servers were up, no hospital got a result, while `twinfer status` exited with 0 and `unserved_model_count` was 0.

**Cause.** A retirement reserves no sequence of the name's activation. The minority's activation therefore replaces the confirmed one on every server.

**Failed attempt.** A retirement also signed the activation in force again, [above every unconfirmed one](unreserved-sequences-tie.md). That fixed both orders. An independent tester (a model)
then showed that it undid a simultaneous, confirmed rollback, and that it kept a stolen key's activation in force after that key's revocation. It was undone. A retirement that signs no activation
cannot supersede one, and a minority must still accept a rollback.

**Partly fixed.** A server that holds a version that is both activated and retired counts its name as unserved, so `status` fails and `TwinferModelNotServed` fires. Activating another version restores the service.

**Test.** `test_activation_on_a_stale_minority_yields_to_a_confirmed_retirement`, an expected failure. `AServerReportsAnActivatedVersion…`, `ARetirementUndoesNoActivationOfAThirdVersion` and
`ARetirementLeavesTheActivationToItsOwnCertificate` in `tests/model_lifecycle_test.cc` pass.
