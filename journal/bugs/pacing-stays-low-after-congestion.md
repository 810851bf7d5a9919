# The pacing stayed low for minutes after a congestion

**Found by** an independent tester of the core (a model), with `pacing_stays_low_after_congestion`. The [fix for slower links](slower-link-than-configured.md) caused it, and no release had it.

**Symptom.** After 40 s on a congested route, a pair paced an idle link of 1,000 Mbit/s at 31 to 70 Mbit/s for over a minute. ResNet-18 took 6.6 s instead of 1.4 s.

**Cause.** Each repeated long queue doubled the time until the next trial of a higher rate, up to eightfold. Only a trial shows that a congestion has ended.

**Fix.** That doubling is deleted, with two constants. The script's pair had its full rate 15 s after the congestion, and a median of 1.5 s as before it.

**Cost.** A link that stays slower than `link_rate_mbit_s` gets a trial every 5 s instead of every 37 s. Without dealers on 250 Mbit/s, the median of 39 scans was 5.1 s, against 5.4 s with the doubling
(one run each, side by side, on Zen 4 cores at a load average of 80). Such cores would hide a small cost: in that run the fixed pair's median was still 4.2 s after its full rate had returned, and the other's 3.5 s.

**Test.** `RecoversAfterASlowerPathWhoseQueueNeverOverflows`, which fails without the fix.
