# After an outage, a flood keeps other hospitals late for two deadlines

**Found by** the project's simulator, as the cost of [an earlier fix](flood-holds-other-hospitals.md).

**Symptom.** One hospital floods a pair through an outage of 20 s. Three others, with a deadline of 30 s, then held their new scans behind their own backlogs. The test excused the first 65 s.

**Cause.** The flood's requests were expiring too, and kept their tokens and offers. The others' backlogs got too little capacity to drain beside their new scans.

**Fix.** In the [deadline order](../deadline-order.md), a flood yields before the others and goes last in the offers. With that alone, 30 to 34% of the worst hospital's scans from 5 s after the outage were late, on four seeds.
The flood's due requests still took a quarter of the pair on tokens. They now get none while another hospital has late requests, and 7 to 9% are late, on three seeds.
Some must be: even without the flood, the spare 4 scans/s only just serve the 120 waiting requests in 30 s.

**Cost.** More of the flood's requests expire meanwhile.

**Test.** `FloodYieldsToOtherHospitalsBacklogsBeforeTheirNewScansDo`, which fails without the second step.

**Still open.** A flood that saturates an interface was seen once on virtual machines. `FloodThatSaturatesAnInterfaceLeavesOtherHospitalsTimely` halves a follower's uplink behind long queues, and does not reproduce it: the others' p99 is 2.52 s.
When the dealers' traffic shared a halved downlink too, the pair served only 1 scan/s, and the others' p99 was 12.6 s at 0.75 scans/s. That case did not run without the flood, so it may only lack capacity.
