# A wrong clock at a start deleted a retained share

**Found by.** An independent tester who checked a record of requests (a model). An independent tester of the operator's tools
(a model).

**Symptom.** A server started 25 hours ahead for 2 s, and 5 of 5 accepted requests failed. Conversely, a retired share that
was corrupt at a start was never deleted.

**Cause.** One reading of the wall clock gave the share's age, and only loaded shares had a deadline.

**Fix.** Each `.retained` file gets a deadline, at least 15 minutes after the start, at which the server reads the wall clock
again.

**Cost.** A restart can prolong a retention by 15 minutes.

**Test.** `NeitherAWrongClockNorACorruptShare…` in `tests/model_lifecycle_test.cc`. It replaces the tester's script for the
corrupt share, which expected a deletion within 40 s.
