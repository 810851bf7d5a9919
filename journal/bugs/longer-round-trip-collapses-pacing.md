# A longer route made a pair pace at a tenth of its link

**Found by** an independent tester of the core (a model), with `longer_round_trip_collapses_pacing`. The [fix for slower links](slower-link-than-configured.md) caused it, and no release had it.

**Symptom.** A reroute from 30 to 100 ms, without any loss, lowered the pacing from 1,000 to between 55 and 140 Mbit/s. The median latency was 7.0 s, and 5 of 26 scans were refused.

**Cause.** The kernel's shortest round trip was still the former route's, so the further delay counted as a queue. The test of a longer round trip had a steady sender, and a scan's bursts never sustain the pacing rate.

**Fix.** A reduction must drain the sender's own queue. If the round trip has not fallen by a quarter after 3 s, the rate returns, and that round trip is the route's until a shorter one is seen.
The script's pair had its full rate again within 10 s of the reroute. Its median was 4.5 s, and it refused no scan.

**What failed.** The shortest round trip of the last 6 s as the route's. A queue that stood for that long then counted as the route, and the model of a path with 5% of the rate kept its full queue.

**Cost.** A reroute still lowers the rate for 3 s. Behind another sender's standing queue, only losses lower it, as in 0.3.0.

**Test.** `RestoresTheRateAfterAChangeToALongerRoundTrip`. The path model now also reports the round trip with its queue.
