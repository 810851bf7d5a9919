# Requests expire avoidably while newer ones succeed

**Found by** the project's fleet model, in two expected failures.

**Symptom.** After a cut of 20 s near a pair's capacity, 11 requests expired in 40 seeds. With a deadline of 14 s and a cut of 7 s, 275 did in four seeds.

**Cause.** A request went first only from a fixed fraction of its deadline, whatever the backlog's size, and never before an age of 15 s.

**Fix.** The leader [compares the waiting deadlines with its capacity](../deadline-order.md), and new scans yield while the margin is too small. Now 6 and 0 expire. Serving the oldest first from the end of the cut had lost 8.

**Cost.** New scans are late while they yield, now also with short deadlines. The journal entry has the figures.

**Test.** `NoRequestExpiresAvoidablyAfterACutNearTheCapacity` and `NoRequestExpiresAfterACutOfHalfOfAShortDeadline`, unchanged, and `DeadlineMonitorTest`.
