# An unconfirmed activation of a retired version takes its model out of service

**Found by.** An independent tester of the core (a model).

**Symptom.** An activation reaches only a minority, and the other servers then confirm that version's retirement. Once all are connected, the model has no
active version, and `twinfer status` still exits with 0.

**Cause.** The activation spreads and replaces the confirmed one. The retirement's majority could not see it.

**Still open.** [The other order](minority-activates-retired-version.md) has the failed attempt. `status` now fails, and an alert fires.

**Test.** `DISABLED_AnUnconfirmedActivationOfARetiredVersionLeavesTheModelInService` in `tests/model_lifecycle_test.cc`.
