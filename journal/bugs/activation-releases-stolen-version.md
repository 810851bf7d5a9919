# The activation after a theft let the thief's version score scans

**Found by** the author of [the previous fix](revoked-activation-scores-scans.md) (a model), who left it to the runbook.

**Symptom.** A vendor that omitted the runbook's first step activated its own version, and the accepted requests of the thief's version got scores.

**Cause.** An activation releases every version of its name, and a share has no signature.

**Fix.** While the name's activation is revoked, `activate` and `publish --activate` fail and list the other stored versions. The vendor deletes the thief's, and passes `--keep-other-versions` for its own.

**Rejected.** A signed record per publication. The thief signs with the vendor's certificate, so the revocation would stop the vendor's versions too, and the vendor would have to make the same choice.
No stored version has such a record either.

**Still open.** A listing has no record of a removed CA, so the check needs the certificate's revocation first, as the runbook has it.

**Cost.** A script that activates after a revocation needs the flag if the name has other versions.

**Test.** `test_no_activation_releases_an_unreviewed_version_after_a_revocation` in `tests/test_model_records.py`.
`test_a_rollback_takes_effect_after_the_revocation_of_a_record_from_the_future` now passes the flag.
