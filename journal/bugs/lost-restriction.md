# A restriction ended with its record's validity

**Found by.** Independent testers of the model lifecycle and of the operator's tools (models).

**Symptom.** An excluded hospital got results after the transfer of a name, and from a new pair after the revocation of the
restriction's certificate (6 or 7 of 20 scans).

**Cause.** Only a stored record with a bad signature denied access. A previous owner's record, a corrupt file, a failed write
and a record that was never copied all meant no restriction.

**Fix.** That a name has a restriction is now state of its own, which follows from the file's existence. A server copies it
from its operator's servers before any share, as an empty file. Without a valid record, such a name admits nobody. A
restriction takes effect before it is written, and a retirement outlasts a transfer on the servers that have it.

**Rejected.** Copying the invalid records would spread a rival's retirements from the one server on which it had won the
name.

**Cost.** After a transfer, a restricted model is out of service until the new owner restricts it.

**Test.** `ATransferEndsNeither…`, `ANewServerLearnsTheOwner…` and `AnUnreadableCorruptOrUnwrittenRestriction…` in
`tests/model_lifecycle_test.cc`.
