# A suspended process blamed a valid file

**Found by.** An independent tester of the spool (a model).

**How it showed.** After a pause of 62 s, a gateway answered 400 and the study wrote `excluded`. A suspended study wrote
scores without their patient.

**Cause.** The decoder's timeout ran during the pause, and was tested before the response that had arrived. The study ignored
that error, expecting the gateway to refuse the file.

**Fix.** The parent waits in steps of 100 ms, and counts at most that much for each. A child that is stopped at the timeout
gives a transient error. A study writes no scores for a file whose attributes it could not read.

**Rejected options and cost.** Reading before testing the deadline would not cover a pause of both processes, as of a virtual
machine. Making every timeout transient would have a sender repeat a file that stalls the decoder for ever.

**Test.** `DecoderPoolTest.SuspendedParentDoesNotTimeOut` and `SuspendedChildDoesNotCondemnTheFile`.
