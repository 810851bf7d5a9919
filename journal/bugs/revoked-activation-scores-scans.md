# A stolen certificate's version scored scans after the revocation

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** `status` said that no server serves the model, but accepted requests, and new ones that named the version, got its scores.

**Cause.** A revocation removed only the name's active version. A request with a version id needs no activation.

**Fix.** While a name's activation is revoked or has no CA, servers refuse all of its versions as unavailable, so accepted requests wait. Only a valid activation ends that.
A new server copies the invalid one before the shares.

**Failed attempt.** At first the forced retirement of the activated version ended the hold too. A tester of the fix (a model) showed that the thief's other version then scored scans, and that a pair
which was added after the CA's removal held nothing.

**Left.** A share has no signature, so only the vendor knows which versions are its own. An activation [now asks it](activation-releases-stolen-version.md).

**Cost.** After a revocation without a renewal, pinned gateways and accepted requests wait for the vendor too.

**Test.** `test_a_version_scores_no_scan_while_its_activation_is_revoked` in `tests/test_model_records.py`, and `ARevokedActivationStopsAllVersions…` in `tests/model_lifecycle_test.cc`.
`test_accepted_scans_wait_while_their_restriction_is_revoked` relied on this bug, since it never renewed the activation. It now does so before its wait, so that the restriction alone holds the scans.
