# A gateway with a stalled disk stayed ready

**Found by.** Independent testers of the spool and of the operator's tools (models).

**Symptom.** With blocked syncs, no scan had an answer after 130 s, readiness was 200, and no alert fired.

**Cause.** The health changed only when a transaction returned.

**Fix.** A write that has run for 5 s makes the spool unhealthy, and the operations that wait behind it fail 3 s later. Only
those inside the stalled commit keep waiting.

**Cost.** A disk with syncs of several seconds makes the readiness alternate.

**Test.** `test_stalled_disk_makes_the_gateway_unready_until_it_syncs_again`.
