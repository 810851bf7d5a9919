# The removal of a vendor's CA ended its retirements

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** A pinned gateway used a retired version again: after the response to a stolen CA key, and after a former owner's routine CA replacement, whose renewal cannot cover a transferred name.
After a vendor's deletion, one returning pair gave the deleted shares to every server.

**Cause.** A stored record that no longer verified had no effect at all.

**Fix.** Such a retirement still refuses new requests, and a forced one still prevents copies of the share. So does a former owner's revoked one. Since a thief may have signed it, it deletes nothing,
and a valid activation of the version removes it. [New servers copy it](former-owners-retirement-is-not-copied.md) with the share.

**Regressions.** A tester of the fix (a model) found that a thief's retirement took effect again after the next update, and a revoked one after a routine CA replacement. A server now deletes the
record at its version's activation. The second case has [its own entry](removed-ca-revives-records.md).

**Failed attempt.** A reload deleted a revoked retirement that it made unverifiable. A second tester (a model) showed that two mistaken cluster files then lost a confirmed retirement for good, so no reload deletes a record.

**Rejected.** Keeping its full effect would let a stolen CA key retire the active version for good.

**Cost.** `model list` shows such a version as inactive, not as retired. A returning pair keeps its share, and `status` reports that.

**Test.** `ARetirementWithoutItsCa…`, `TheRemovalOfACaRestores…`, `AnActivationEndsAnUnverifiable…`, `AServerCopiesNoShareThatItDeleted…` and `AFormerOwnersRetirementOutlasts…` in `tests/model_lifecycle_test.cc`, and `ACachedVersionStaysRetired…` in `src/client/model_resolver_test.cc`.
