# After a restore, a request that an earlier release had confirmed answered 404

**Found by** an independent tester of the operator's tools (a model), by reading.

**Symptom.** A backup preceded the upgrade. After its restore, the requests that 0.3.0 had confirmed since were unknown and not listed as lost.

**Cause.** Releases up to 0.3.0 have no request log, so it started empty.

**Fix.** A gateway adds the spool's requests to its log once, in the background, and then notes that in the spool.

**Refuted.** The same tester saw 500 instead of 410 for a record that `spool recover` has lost. That answer names the damage, and the command lists the request, so nothing is silent.

**Cost.** One read of every record, at 256 per 50 ms at most.

**Test.** `test_request_that_release_0_3_0_confirmed_after_the_backup_answers_410`.
