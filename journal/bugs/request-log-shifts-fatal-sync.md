# A test's kill hit another sync than the intended one

**Found by** CI: `test_kill_at_each_sync_of_the_file[3]` failed once, after it had passed in the developers' runs.

**How it showed.** After a kill at the third sync, which follows the erasure's commit, the patient was still there. The
command had failed, so no promise was broken.

**Cause.** The test's library counted every sync on the tombstone file's volume. The [request log](../request-log.md) lies
there too, and its thread syncs whenever a scan ends. If the restarted gateway finished one of the test's two scans after
the count had begun, the third sync preceded the commit. `test_erasure_that_loses_its_response_lists_the_delivered_reports`
counts in the same way.

**Fix.** The library does not count the request log's syncs. Excluding them by the file's name did not suffice, since SQLite
also syncs the directory once. The test's numbers and assertions are unchanged.

**Test.** `test_kill_at_each_sync_of_the_file` now always ends a scan after the count has begun. With the former library, all
four cases then fail.
