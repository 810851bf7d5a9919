# An old disk revived a replaced restriction

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** While the latest restriction's certificate was revoked, one server was restored from a backup. The excluded
hospital then got 10 of 10 results.

**Cause.** Any valid record outranked a revoked one, and so overwrote it on every server.

**Fix.** A revoked activation or restriction supersedes earlier ones, up to the sequence 2^62, and an operator's servers copy
it. The vendor's new records already exceed it.

**Cost.** If only a server that is down during the repair has a thief's record from the future, its return suspends the model
until the vendor repeats its commands.

**Test.** `AnOldDiskRevivesNoRecord…` in `tests/model_lifecycle_test.cc`.
