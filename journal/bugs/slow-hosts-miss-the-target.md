# Slow hosts made over 1% of the scans late in an idle fleet

**Found by.** A developer (a model), in the runs on separate machines.

**Symptom.** At 20 scans/s, 32 and 64 pairs had a p99 of 2.95 to 4.32 s, which followed the hosts' stolen time.

**Cause.** Only a late scan showed that a pair was slow, and its second attempt started when that was late too.

**Fix.** Continuous pings and earlier second attempts. [Slow hosts](../slow-hosts.md) has the figures, and the patterns of slowness that still miss the target.

**Cost.** One small message each way per round trip between a pair's servers, and up to 0.2 more attempts per scan while hosts are slow.

**Test.** `SlowHostTest` in `tests/simulation/fleet_model_test.cc`, `HedgeTest` in `src/client/client_test.cc`, and `tests/simulation/simulated_routing_test.cc`.
