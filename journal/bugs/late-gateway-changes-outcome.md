# After a restore, a late gateway changed an outcome, and an erased scan regained its id

**Found by** an independent tester of the request log (a model), with `late_gateway_changes_outcome`, and a review of the known issues (by a model).

**Symptom.** After the documented restore of a shared spool, gateway1 started 3 s before gateway0. A request that had failed then succeeded. In that time, gateway1 also
showed an erased result, confirmed its idempotency key with the former id, and answered 404 for a lost request.

**Cause.** Only gateway0's files had the outcome and the tombstone, and nothing told gateway1 that gateway0 exists.

**Fix.** Each gateway of a shared spool registers by a tombstone, which every gateway's file copies. Once it has applied its files to the spool's present timeline, it
confirms that in the spool's state, and a restore clears the confirmations. While one is missing, no restored request is claimed or expired. Its read, a resend of it, an
unknown id and a release of holds get 503, which names the gateway. New scans are served. `twinfer spool remove-gateway` ends the wait for a gateway whose files are lost.

`spool move` had the same mistake: the other gateways evaluated a moved backup's requests before the moving gateway had applied its request log. It now applies the log first.

**Rejected.**

- Copying outcomes into every gateway's log: the other gateway may be stopped when the request fails, as in the script.
- No start until all gateways have started: it refuses new scans, and deadlocks a procedure that waits for each gateway before it starts the next.
- A new request for each resend in that time: an idempotency key would get a second id.
- A timeout, or the release of holds as a waiver: either brings the bug back for a gateway that is later still.

**What failed.** A test killed both gateways within 250 ms of a registration, so the other one's file lacked it. That is the remaining limit: no running gateway can await
one that is in neither the backup nor its own file.

**Faults of the first version,** which an independent tester of the fix (a model) found, each with a test in the same file:

| Fault | Fix |
|---|---|
| Two gateways with one certificate confirmed for each other | A registration has the random id in `TOMBSTONE_FILE.id`. A gateway that has lost its files leaves a registration that the next restore awaits |
| The wait used up the restored requests' timeouts, and they failed without an attempt | They start again when the wait ends. Each row is changed when it is claimed or would expire, since one update of all could exceed the database's timeout |
| A cancellation during the wait turned a logged success into a failure | The log also applies to a failed request, which then answers 410 |
| An erased image that was skipped during the wait kept its exclusion | A tombstone that the spool lacked erases the exclusions whose images are all erased |
| The list of lost requests looked complete during the wait | It answers 503 |
| The late gateway's watermark marked the restore again, which held the new scans' reports | The watermark has the time of the last restore that its gateway has seen, and a later one explains the missing events |

During the wait, an erased image that the backup lacks is evaluated and then erased, and its report cannot be released.

**Cost.** After a restore, a stopped or renamed gateway withholds every restored result until it starts or is removed. One more read per second and gateway. `find` still lists
a restored request meanwhile, since an administrator needs it.

A later tester (a model) noted that the loss of only `TOMBSTONE_FILE.id` also makes the next restore wait. That is reproduced, and intended: the former registration looks like that of a stopped
gateway with the same certificate and path, whose erasures a wrong guess would undo. The 503 names the registration, and `remove-gateway` ends the wait.

**Tests.** `tests/test_late_gateways.py`, which replaces the script, and `test_moved_backup_keeps_the_failure_of_its_pending_request`.
