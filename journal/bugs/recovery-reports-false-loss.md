# The recovery of an intact spool listed losses

**Found by** an independent tester of the operator's tools (a model), with `recovery_reports_false_loss`.

**Symptom.** `spool recover` said that a shadow model's pending requests had lost their reports, and exited with 1.

**Cause.** It expected a report for every pending DICOM request.

**Fix.** It expects one if the record has a delivery without an outcome. Only a record from before format 5, which lists none, keeps the former rule.

An independent tester (a model) suspected the reverse mistake, which a test confirmed: a request that a retraction had withdrawn lost its held reports without a notice. Its open deliveries now decide too.

**Tests.** `SpoolRecoveryTest.RetractedRequestKeepsItsUndeliveredReport`, and `test_recovery_lists_no_loss_for_a_pending_request_without_a_destination`, which replaces the script.
