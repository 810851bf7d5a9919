# Review of the replaced tests

The new scheduling, link, gates and OT parameters changed or deleted many tests. A model that wrote none of those changes compared
each removed line of a test since e0e9441 with its replacement. The verdicts are model-written.

## Restored

| Test | Change | Now |
|---|---|---|
| Random scenarios | Two random models without dealers got at least 6 MiB instead of 4, because servers rightly refused the second model in seed 1839. That relaxed every such scenario for the sake of one | 4 MiB again. The simulated vendor draws a second version again, at most twice, if the product's own check refuses it. Other seeds are unchanged |
| `BootstrapTest.GivesDistinctCorrelatedOts...`, `OtJobsTest.FerretB11GivesValidOts` | Moved to ferret_b12, but pairs can still use ferret_b11 | Both parameter sets |

## Weaker, and kept

| Test | Change | Reason |
|---|---|---|
| `RestartedPairStartsExpiringBacklog...` | The deadline is 21 s instead of 20 s | Late scans may use only spare capacity, so they no longer get the reserved weight masks. With one mask per scan the old test fails: that is a real cost of the mechanism |
| `FastLinkIsUsedFromAColdStart` | 1/48 of the default memory instead of 1/64. The latency limit is unchanged | The limit stands for the default one, scaled as the model's bundles, which [grew to 1/40](spare-capacity-offers.md#replaced-tests). The review did not measure that ratio |
| `LinkShaperTest`, four tests within 5% | Real sockets now give only lower bounds | `ShapingForwarderTest` has both bounds within 0.1%, in virtual time. A shaper thread that wakes late now shows only in benchmarks |
| `RequantizeIsExactInFourFlights...` | At most 4 flights instead of exactly 4 | Short gates have 3. `GatesHaveTheDocumentedCosts` has exact counts |
| `AResNet18BundleHasSmallFrames...` | Messages of 256 KiB instead of 128 | The test now uses ferret_b12 |
| `test_a_server_paces_its_link` | The gauge may read 25 MB/s instead of 24 | The pacer now counts packet headers. The measured rate keeps its limit |
| `test_model_readiness_names_the_model` | Waits for readiness | The response must still be exact |
| `RateControllerTest.FollowsASlowerPath...`, newer than e0e9441 | Lost its case with an unbounded queue | The rate now falls only after losses, so it does not follow such a path |

## Deleted with their subject

| Tests | Subject | What covers the replacement |
|---|---|---|
| `OnlyAnOutageMakesALateRequestLiveAgain`, `InterruptedRequestIsRetriedAsLive...` | Promotion of late requests | `OfferAllocatorTest`, and `NoRequestExpiresAfterACut...` on 20 seeds |
| `aes_gcm_provider_test.cc`, two tests that OpenSSL sends no alert | The record writer and its cipher | OpenSSL owns every nonce. Changed records and key updates are still tested |
| `CompilersCostsPerBitAreWithinAQuarter...` | The compiler's own cost constants | The compiler uses the gates' cost model |
| Assertions on BBR and the kernel's settings | BBR | `test_packet_link.py` |

## As strict or stricter

| Test | Verdict |
|---|---|
| `test_faults.py`, `test_canaries.py`, `simulated_routing_test.cc`, `fleet_model_test.cc`, the other load tests | No limit, timing, workload or seed changed. The fault harness no longer reserves ports, because the local cluster holds them |
| `InterruptedRequestIsRetriedAsBulk...` | Stricter: at most 11 attempts instead of 45, with half the deadline |
| `BurstIsDelayedAndNotRefused` | The burst is even instead of Poisson, with the same mean, or twice that with one mask per scan. Every seed must now queue |
| `LaggingScanGetsASecondAttempt...` | Follows the new rule, and tests 0.1 s on each side of its threshold |
| `EXPECT_FALSE(is_ok())` everywhere | Stricter: each names the code and the message |
| Exactness and privacy of gates | Supersets of the old widths and gates |
| Three lattice secrecy tests | They use whole keys. A sent key is a public function of the whole key |
| Known answers and documented costs | New exact values, with a new evaluation version |

## Tests that the changes broke

| Test | Cause | Fix |
|---|---|---|
| `ServersInDifferentModesStartNoSession` | The handshake compared the known answer before the mode on which it depends | In the product |
| `test_every_kind_of_fault_keeps_the_promises` | The wire tap aborted on parity. On an overloaded host, parity starts even on loopback: 121,000 of its 127,000 retransmissions were loss probes that arrived twice | The tap passes parity messages and records tagged frames |
| `mutant_unchecked_ots` | A second check in the product aborted it before the checker's verdict | The mutant lacks both protections, and needs the same verdict |
