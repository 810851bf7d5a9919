# A snapshot that included the tombstone file undid an erasure

**Found by** a review of the documents' stated limits (by a model).

**Symptom.** The package keeps the spool and the tombstones below `/var/lib/twinfer`. A restore of that directory brought erased patients back. A damaged file prevented the start.

**Cause.** A single gateway had one copy of its tombstones.

**Fix.** Each write also replaces a copy in `$CACHE_DIRECTORY`, which the restore's steps keep. A start merges both, and rebuilds a damaged file from the copy. If the copy cannot be
written, it is deleted, so that it is never stale, and the command still succeeds.

**What no fix can reach.** If the spool and every gateway's file and copy return to an earlier time, all of the hospital's state equals that of a history without the erasure, in which
the gateway must serve the request. Only another party could tell the two apart:

- The PACS keeps its images after an erasure, and an HTTP upload has no PACS.
- The servers could store sealed tombstones. But an erasure would then show two other organisations when it runs and how much it erases, which a patient's result can cause, against the
  second rule of `docs/internals/security.md`. It would also fail while no server answers. Writing at a fixed rate hides that only if the confirmation waits for the next write and each
  write has the largest size.
- The servers' usage counters show a rollback only if a scan followed the snapshot, and never what was erased.

So the restore itself could often be detected, as the witness of 0.2.1 did, and the gateway could then hold its reports
and say that requests are lost. That was not built, so the issue counts as open. A second gateway on another machine
already is such a party. The same holds for the request log, which has no copy: it is written for every scan.

**Cost.** A second synced file for each change of the tombstones.

**Tests.** `test_copy_in_the_cache_directory_replaces_the_file`. `test_erasure_outlasts_a_snapshot_that_includes_the_only_tombstone_file` stays as the expected failure of the limit.
