# `status` passed while no server had the active share

**Found by** an independent tester of the operator's tools (a model), with `status_passes_without_active_share`.

**Symptom.** All servers were restored from backups before an update. Every scan failed, and `status` exited with 0.

**Cause.** A missing share was found only by comparison with other servers.

**Fix.** `status` fails if a ready server stores fewer active versions than it has active names.

**Rejected.** Failing for each unservable name: that includes a pool which is still filling.

**Cost.** None.

**Test.** `test_status_fails_if_no_server_has_the_active_share`.
