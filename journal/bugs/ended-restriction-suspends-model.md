# The upgrade suspended a transferred model whose restriction had ended

**Found by.** An independent tester of the operator's tools (a model). It was a regression.

**Symptom.** On 0.2.0, a vendor ended its restriction with `--all-hospitals`, and the name was transferred. After the upgrade, no hospital was served.

**Cause.** Any rejected restriction suspended its name, even one that excludes nobody.

**Fix.** A former owner's restriction to all hospitals suspends nothing while its certificate is valid. Servers report a restriction to each other only if it excludes a hospital, so one that
has missed a later restriction is still suspended by the others.

A tester of the fix (a model) found that a restart after the former owner's CA replacement suspended the model, which is [fixed too](removed-ca-revives-records.md).

**Failed attempt.** A server deleted that record as soon as it had verified it. A second tester (a model) showed that a mistaken transfer then undid the confirmed `--all-hospitals`, so the deletion is undone.

**Left.** A restriction that had not ended, or whose certificate is no longer accepted, suspends the model by design. The changelog has the upgrade step.

**Cost.** None.

**Test.** `ATransferSuspendsNoModelWhoseRestrictionHadEnded` and `AnEndedRestrictionSuspendsNothing…` in `tests/model_lifecycle_test.cc`.
