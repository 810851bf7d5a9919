# A restarted server stored versions that did not fit its memory

**Found by** an independent tester of the core (a model), with `restart_stores_version_beyond_memory`. [Planning inactive versions after the start](planning-delays-restart.md) caused it, and no release had it.

**Symptom.** A follower with less memory than the others had refused two inactive versions. After a plain restart it copied them, and its pair then refused every scan of the active version.

**Cause.** A version without a plan counted as 0 bytes in the memory check of an upload.

**Fix.** An upload or copy is checked and stored only once every stored version has its plan. An active version is stored at once, checked again then, and deleted if it does not fit.

**What failed.** At first an active version waited too. An independent tester of that fix (a model) showed with `upload_waits_for_retired_plans` that a lost share then returned after 32 to 40 s instead of 1.2 s.

**Cost.** After a restart, a publication waits for the plans of all inactive versions. An active version that does not fit can stop its pair's other models until those plans are complete.
If they take over 60 s, the vendor's command fails as not confirmed and must be repeated (`DISABLED_InactiveVersionWaitsForNoOtherPlan`).

**A second restart.** A third tester (a model) showed with `restart_skips_memory_recheck` that such a version stayed if the server restarted before its second check, which was pending only in memory.
The empty file `VERSION.provisional` is now synced before the share's commit, and removed after the check. Earlier releases ignore it, and a backup's copy only repeats the check. It costs two syncs per such share.
Checking all versions at each start needs no file, but would delete confirmed shares after an operator lowers the limit (`ALoweredMemoryLimitDeletesNoVersionThatHasPassedItsRecheck`).

**Tests.** `ShareStoreTest`, whose first test and `ActiveVersionThatDoesNotFitIsDeletedAfterAFurtherRestart` fail without the fixes, and the scripts.
