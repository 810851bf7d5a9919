# A command on a stale minority undid a confirmed change

**Found by.** An independent tester of the core (a model).

**Symptom.** While only a pair that had missed a rollback was reachable, `model retire` retired the active version for good, and `renew-records` revived a
replaced restriction. An unconfirmed activation from a machine whose clock was ahead later superseded a confirmed rollback.

**Cause.** The commands took a minority's records for the cluster's, and relied on the vendor's clock to order what they could not see.

**Fix.** An unforced retirement and a renewal need the answers of a majority before they send anything. A rollback or a restriction must still take
effect on a minority, so it takes the sequence directly after the record that it replaces. With a majority, a command first stores its sequence there, in
the name's claim, and that sequence is at least 1,000 above all known ones. Every later majority thus exceeds it, even if the change itself reaches one server.
A claim changes nothing, and servers of 0.2.0 store it too.

**Failed attempt.** Without the claim, a command that lost its majority between its listing and its record still used the clock unseen. A reviewer (a model)
then found that a change without a reservation was confirmed if the majority returned in time. It no longer is.

**Cost.** One more round trip and sync per activation and restriction. An unconfirmed change now yields to an earlier confirmed one that its servers had
missed, once they learn of it. Over 1,000 unconfirmed commands in a row would end the guarantee.

**Test.** `AStaleMinority…`, `AMinoritysChanges…` and `AnInterruptedChange…` in `tests/model_lifecycle_test.cc`. Three tests there sign a record that
must be the latest. Its sequence is now 1,000,000 instead of 9 or 1,000, which an independent reviewer (a model) found as strict.
