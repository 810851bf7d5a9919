# One pair's outdated restriction failed an allowed hospital's scans

**Found by.** An independent tester who checked a record of requests (a model). An independent tester of the operator's tools
(a model).

**Symptom.** One of six servers missed a restriction that admitted a hospital, and `infer` failed 162 to 172 of 200 scans.

**Cause.** The first denial ended a request.

**Fix.** A denial is final once four pairs, or all pairs, have sent it.

**Cost.** If fewer pairs answer, an excluded hospital gets its error at the deadline.

**Test.** `ADenialIsFinalOnlyIfOtherPairsRepeatIt` in `src/client/client_test.cc`.
