# A link slower than `link_rate_mbit_s` lost the pacing

**Found by.** A model, [in the simulator](../scheduling.md).

**Symptom.** On a path of 250 Mbit/s with a queue of 300 ms and the default of 1,000, the round trip rose to 220 ms, and generation's frames delayed every flight.

**Cause.** Only losses lowered the pacing rate, and such a queue loses almost nothing.

**Fix.** The rate also falls, to 90% of the highest rate that the path has recently sustained for 150 ms, once the unacknowledged bytes would take two round trips and 10 ms at that rate,
in seven samples in a row. It does not if that rate is near the pacing rate, so a longer round trip or a stall changes nothing. Each later trial of a higher rate fills the queue again. The time
between trials doubled in the runs below, which [was a bug](pacing-stays-low-after-congestion.md).

ResNet-18 on that path of packets, with the same 20 arrivals in 70 s and one core per server on a loaded Zen 4. One run each, and two of the last attempt but one. Other work shared the cores.

| Pacer | p50; slowest, s | Within 3 s |
|---|---|---|
| Configured with 250 Mbit/s, as the control | 2.26; 3.30 | 17 |
| Before | 3.49; 4.22 | 6 |
| Failed: a queue computed from the bytes sent and the highest delivery rate. TCP's windows limit the sender, so it sends no more than arrives | 3.39; 4.22 | 6 |
| Failed: the unacknowledged bytes against the highest rate of one sample. Late acknowledgements inflate that, and the rate had recovered after 8 s | 3.52; 4.40 | 6 |
| The sustained rate and slower trials, with at most a halving per step, and without the connections that have queued messages | 2.86; 3.96, and 3.30; 4.52 | 11 and 6 |
| **The fix** | 2.66; 3.82 | 17 |

With 9 other arrivals, it was 3.72; 5.85 and 3 before, and 2.77; 5.47 and 6 with the fix.

**Cost.** The pacer averages about 90% of such a path, so the right setting is still faster. A host that limits its own delivery for seconds is taken for a slower path, and the rate then needs about
10 s to recover. That case was not run on real machines. A proxy that ends TCP, such as the local shaper, hides its queue.

**Test.** `FollowsASlowerPathWhoseQueueNeverOverflows`, with `IgnoresALongerRoundTrip` and `IgnoresAStallThatLosesNothing`.

**Left.** In the model of a path without losses, the queue's peak delay is 0.275 s at 5 to 90% of the configured rate. At 90%, so is its mean, against a limit of 0.1 s. `BoundsThePeakDelayOfASlowerPath` and
`FollowsALosslessPathOfNinetyPercentOfTheRate` are expected failures.
