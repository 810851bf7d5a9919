# After a transfer, a new pair never got a retained share

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** `status` failed for good, so a pair's replacement could not end.

**Cause.** A server copies a retired share only after its retirement, and no inventory had the former owner's.

**Fix.** An inventory for a server lists the rejected retirements of stored versions among the revoked records. The receiver stores one only for a version that it lacks and that is not activated.
Otherwise a vendor that once won the name on an empty server could retire the owner's versions everywhere.

**Cost.** None. Earlier releases ignore these entries.

**Test.** `ANewServerCopiesARetainedShareWithTheRetirementOfItsFormerOwner` and `ARivalsRetirementOnOneServer…` in `tests/model_lifecycle_test.cc`.
