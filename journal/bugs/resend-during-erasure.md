# A resend in flight survived the erasure of its image

**Found by.** A tester (a model) that sent an image again 0 to 9 ms before each erasure.

**Symptom.** `erase` succeeded, but the image had a new request, whose report could reach the PACS. Of 150 trials, an equal resend survived in 4 on
SQLite, and a correction in 38 on SQLite and in all on PostgreSQL.

**Cause.** The tombstones came into force only after the commit, so a later acceptance in the same group commit found neither the request nor the
tombstone. And the erasure deleted only what its search had found, without a correction that was accepted in between.

**Fix.** A tombstone is in force from the operation that stores it. `erase_late_copies()` then repeats the search, and erases the copies of the
images that are now refused. No further copy can be accepted, so one repetition suffices. The same trials leave 0 of 150 in all three cases.

**Tests.** `ErasedImageIsRefusedBeforeTheCommitReturns`, `ErasureIncludesACorrectionThatFollowsItsSearch`.
