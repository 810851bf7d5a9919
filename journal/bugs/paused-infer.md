# A pause of `infer` failed its scans in flight

**Found by.** An independent tester of the clients (a model).

**Symptom.** After Ctrl-Z, or a reader of stdout that paused beyond the deadline, 5 to 9 scans failed with "no message for 10 s".

**Cause.** The pause stopped the event loop. It used up the scans' deadlines, and the servers closed the silent connections.

**Fix.** A timer notices each gap of over 1 s in the loop. A scan without a result is submitted again if such a gap fell into its
request. No result's value takes part in that decision. A further tester found the same while the model is being resolved, which is
now repeated too (`test_a_suspension_during_the_resolution_of_the_model_fails_no_scan`).

**Rejected options and cost.** A thread for stdout would not cover Ctrl-Z. The servers may evaluate, and count, such a scan twice.

**Test.** `test_scans_of_a_suspended_process_are_submitted_again`. It takes 16 s, since the silence must last 10.
