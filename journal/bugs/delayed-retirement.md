# A delayed retirement crosses a rollback that missed a server

**Found by.** A review of [an earlier fix](announcement-ends-with-connection.md) (by a model).

**Symptom.** `model retire` is suspended or disconnected just before it sends its record. Most of its connections end, and a rollback to that version is confirmed
without the one server whose connection remains. That server then gets the retirement, and the model is out of service. The retirement exits with 1, and `status` and an alert report the model.

**Cause.** An announcement is only in memory, while a retirement is final as soon as one server has it.

**Still open.** A running server now takes the record only [within 30 s of its announcement](idle-retirement-blocks-rollback.md). No check in the command can help, since the delay may be
in the network. A durable announcement would let a failed `retire` block every rollback to that version. A retirement that yields to a later activation would no longer be final, on which gateways
and the servers of 0.2.0 rely. [Ordering the two records](minority-activates-retired-version.md) was tried, and undone.

**Test.** `DISABLED_ADelayedRetirementYieldsToARollbackThatMissedAServer` in `tests/model_lifecycle_test.cc`.
