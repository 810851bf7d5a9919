# A restore can give a pending request another version

**Found by** an independent tester of the operator's tools (a model), with `restore_rebinds_unbound_request`.

**Symptom.** A backup has a request from an outage of all servers, without a version. A client then sees it pending with one. After an activation and the restore, it succeeds with the new version.

**Cause.** The request log has no version, and only a logged success stops a second binding.

**Open.** Failing each such request of a restored spool would lose confirmed scans whose results nobody has seen, which is worse. A version in the log changes its format, and was not tried.

**Test.** The expected failure `test_restored_request_keeps_the_version_that_a_client_has_seen`.
