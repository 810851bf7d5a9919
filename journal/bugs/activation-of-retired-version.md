# An activation and a retirement of one version both succeeded

**Found by.** An independent tester of the model lifecycle (a model).

**Symptom.** `retire` ran while a rollback waited for bundles. Both exited with 0, and the model was out of service.

**Cause.** Each command checked only the listing from its start.

**Fix.** `activate` lists again after its wait, and keeps its first sequence number, so that it undoes no later command. Both
commands fail if the inventories then show the version activated and retired. Their quorums overlap, so at least one sees
that.

**Cost.** One more listing. Commands that cross within a round trip still stopped the model, [until a later fix](crossing-commands.md). Servers that refused
by order of arrival would diverge.

**Test.** `AVersionThatIsRetiredDuringItsPreparation…` and `ARetirementFailsIfItsVersionWasActivated…` in
`tests/model_lifecycle_test.cc`.
