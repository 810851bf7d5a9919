# `infer` abandoned its batch although a pair was ready

**Found by** an independent tester (a model), with `infer_abandons_batch_on_ready_pair`.

**Symptom.** After one deadline without spare capacity, the remaining backfill scans were refused without a request.

**Cause.** A request without an attempt counted as an outage, but a ready pair without capacity gets no attempt either.

**Fix.** The response says whether any pair was ready.

**Test.** `RefusalSaysWhetherAPairWasReady`, and the script.
