# `infer` never exited after a pause

**Found by** an independent tester of the core (a model), with `paused_infer_never_exits`.

**Symptom.** `infer` was suspended, and the file of its last open request was moved. It omitted a scan and never exited.

**Cause.** A refusal is held until the last open request ends. The resubmission after a pause could end without a request, and settled no refusal.

**Fix.** A scan that ends without a request also settles the held refusals.

**Rejected.** Settling at the pause itself: the resubmitted scan may still succeed, which gives the refused scans another attempt.

**Cost.** None.

**Test.** `test_infer_exits_if_a_resubmission_after_a_pause_fails`.
