# An empty spool replaced a lost one silently

**Found by.** Independent testers of the spool and of the operator's tools (models).

**Symptom.** With a truncated or missing `spool.sqlite`, the gateway was ready and 20 of 20 confirmed scans got 404. `spool
mark-restored` created and marked a new spool if the volume was not mounted yet.

**Cause.** Opening a spool always created it.

**Fix.** `mark-restored` creates none, and a gateway none beside a watermark, on either database.

**Cost.** To start again with an empty spool, an operator must also delete `spool.watermark`.

**Test.** `test_lost_spool_file_is_not_replaced_by_an_empty_spool`.
