# A restarted server stored versions that did not fit its memory

**Found by** an independent tester of the core (a model), with `restart_stores_version_beyond_memory`. [Planning inactive versions after the start](planning-delays-restart.md) caused it, and no release had it.

**Symptom.** A follower with less memory than the others had refused two inactive versions. After a plain restart it copied them, and its pair then refused every scan of the active version.

**Cause.** A version without a plan counted as 0 bytes in the memory check of an upload.

**Fix.** An upload or copy is checked and stored only once every stored version has its plan.

**Cost.** After a restart, a publication or a missed share waits for the plans of all inactive versions. Stored active versions serve meanwhile.

**Test.** `ShareStoreTest.MemoryCheckAfterAStartCountsTheVersionsThatHadNoPlan`, which fails without the fix, and the script.
