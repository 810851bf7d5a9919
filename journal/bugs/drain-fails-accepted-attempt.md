# A drain failed an attempt whose other share was in transit

**Found by.** An independent tester who checked a record of requests (a model).

**Symptom.** With 150 ms to the follower, 12 of 12 drains of the leader failed the accepted attempt.

**Cause.** A closed connection ended every attempt of the pair.

**Fix.** An attempt that has the closed server's output share waits for the other one.

**Cost.** None.

**Test.** `AnAttemptOutlivesTheConnection…` in `src/client/client_test.cc`.
