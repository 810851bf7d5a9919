# An operator's only server blocked every vendor's change

**Found by.** A review of [the new quorum](quorums-do-not-overlap.md) (by a model).

**Symptom.** While the only server of a third operator was down, `publish`, `activate` and `restrict` exited with 1, however large the fleet.

**Cause.** The quorum needs every operator, since servers copy only within one.

**Fix.** That server may be missing if its partner's operator and its party have two copies each. It serves only with its partner, which
enforces the records itself and passes them on at the start of a session. A pair of two such operators still needs both servers.

**Cost.** That server lacks a share that was published meanwhile until the vendor repeats the command, as its warning asks.

**Test.** `AnOperatorsOnlyServerIsNotNeeded…` in `tests/model_lifecycle_test.cc`.
