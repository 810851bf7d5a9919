# A large input on a slow uplink was never accepted

**Found by** two independent testers (models), with `large_input_is_never_accepted`.

**Symptom.** A share of 12 MiB on 15 Mbit/s was refused and uploaded again until the deadline.

**Cause.** The seed arrived at once, and started the leader's fixed 5 s. The client also gave up 1 s after the deadline, and took a pair with over 16 MiB in its send queue for unready,
which the largest share exceeds by its header.

**Fix.** The client [reports the upload's progress](../large-shares.md#the-leaders-wait-for-the-second-share), and adds the transfer's time to its own timeouts.

**Test.** `LeaderAwaitsASlowShareWhicheverServerHasTheSeed`, `LargestInputAndOutputGetTheirResultOverFiveMegabits`, and the script.
