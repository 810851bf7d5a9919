# A renewal let a thief's version score scans

**Found by** an independent tester of the servers (a model), with `renewal_releases_stolen_version`.

**Symptom.** A vendor rolled back a thief's activation, revoked its certificate, and followed the manual with `renew-records --include-revoked`. The thief's version scored its held requests.

**Cause.** A renewed activation releases all versions of its name, but only `activate` and `publish --activate` checked for other versions. The manual inferred from the records alone that the thief had left nothing.

**Fix.** The renewal applies the same check to each of the vendor's revoked activations, before it changes anything, and has `--keep-other-versions`. The manual begins with the review of the versions in both cases.

**Rejected.** Correcting only the manual: the default would stay unsafe.

**Cost.** A vendor with several versions of a name needs the flag.

**Test.** `test_no_renewal_releases_an_unreviewed_version_after_a_rollback_and_a_revocation`.
