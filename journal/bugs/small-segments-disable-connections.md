# Small TCP segments disable the data connections

**Found by** an independent tester of the core (a model).

**Symptom.** After a few cuts of 2.5 s, with MTU probing or an MTU of 1,100, no scan finished for 29 to 45 s.

**Cause.** A window of two small segments, less the loss probe, was rounded down to no payload. TCP enlarges only a window that is
filled.

**Fix.** An idle connection rounds up if its segments are small or its payload would be empty. The end of that frame can wait one
round trip in the kernel.

**Test.** `StripedSenderTest.IdleConnectionFillsAWindowOfAnySize`.

**Later.** On cores with a load average of about 100, the pair recovered from all 16 cuts within 8.7 s, but 53 accepted attempts failed
explicitly. That is [another bug](short-cut-fails-attempts.md).
