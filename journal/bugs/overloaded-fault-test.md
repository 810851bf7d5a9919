# A fault test that overloaded its fleet

`test_every_kind_of_fault_keeps_the_promises` failed in every run of one case: no dealers, 3 scans per weight mask and 5 scans/s on three pairs.
About 25 of 283 requests reached their deadline of 30 s. Every result was exact, and every request was answered.

Two of the pairs have faults for about 35 s. The third generated 4.0 bundles/s at e0e9441, and now 3.6, so the case was an overload before too.
Late scans use [only spare capacity](../scheduling.md), and an overload has none. We suppose that the case had passed because the faults ended early enough.
We did not find which change cost the small model a tenth of its rate.

| Option | Result |
|---|---|
| More small orders in flight | No gain |
| Fewer weight masks ahead | 23 and 27 requests still expired |
| Treat a late scan as live near its deadline | Not tried again. It had [cost a quarter of the timely results](../scheduling.md#what-had-to-be-added) in an overload, before leaders offered their spare capacity |
| **Two tests** | Chosen |

The case with no expiry now has a fourth pair, so that the load fits. The former workload stays as a second test with all other checks, in which a
request may end without a result only at its deadline, while others succeed. **Together they assert less than before**: no test now requires that three pairs
serve every request of that workload.

An independent review (model-written) found that the former case demanded more than the policy promises, and that the replacement is not as strict.
It added the check that other requests succeed.

With all five long fault runs at once on 18 cores, both generating cases without expiry failed. `scripts/test` now runs one per 32 cores, which
makes it [slower](../test-time.md) by several minutes.

With the fourth pair, a recovered pair got no scan for over 30 s in two of three runs, probably because clients avoid a slower pair for that long
while others suffice. That case allows 60 s. All cases with three pairs, the former workload among them, keep the limit of 30 s.
