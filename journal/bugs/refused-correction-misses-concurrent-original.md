# A refused correction missed a slow original that ended during its intake

**Found by.** An independent tester of the clients (a model), as a lead.

**Symptom.** 24 slow uploads ended within 24 ms of their refused corrections. 3 got reports under the former patient.

**Cause.** A refused image acts on the stored requests, and stores its exclusion in a later transaction. An upload between the two met neither.

**Fix.** The exclusion's transaction holds the reports that were accepted since the comparison: another patient's with a nearly equal picture, or with the
same instance and a picture that is not distinct.

**Rejected.** Holding for an equal time, if the instances differ and the pictures are not comparable. Under a model with fewer than 32 pixels per side none is,
so ordinary lateral views would hold reports. Such a pair is treated as if the original had arrived last.

**Cost.** One more query for a refused image, if the spool has changed during its intake.

**Test.** `test_slow_uploads_that_end_during_their_refused_correction_get_no_report`.
