# Generating pairs fall below their load on a host that withholds CPU time

**Found by** CI, in `test_every_kind_of_fault_keeps_the_promises[3-0-5-3-0]` (T1), which ran alone.

**Symptom.** 27 of 411 requests expired at 30 s, and the checker found no violation. The pair without faults served 1.8 scans/s, and the
load is 5 scans/s. On the same machine and commit, with about 12% of steal time, the slowest of 283 requests took 2.0 s.
The pause test's single pair once served only 70 of 118 scans beside other tests. Alone it has not failed, but its slowest request took 24 of its 30 s.

**Cause.** The virtual machine's host withheld its cores. That is inferred: the failed run did not record its steal time. Three saturated pairs of the test's model, on 32 virtual cores of an Intel Ice Lake, gave
these rates. Each row is one run of 10 s, and the host's load varied between them.

| Variant | Bundles/s per pair | Cores that ran | Cores withheld |
|---|---|---|---|
| b6e7081, as in the test | 2.0 to 2.1 | 13.4 | 13.9 |
| `small_lpn_table = true` | 2.3 to 2.5 | 12.0 | 14.3 |
| `worker_thread_count = 5` | 1.7 to 1.8 | 12.1 | 15.5 |
| 4,096 scans per weight mask | 2.2 | 11.9 | 14.9 |
| Without taps | 1.6 to 1.8 | 11.4 | 16.3 |
| c8690a8, without taps | 1.5 | 10.2 | 17.3 |

So the fixes since c8690a8 did not cause it, and no setting closes the gap. In the failed run the fleet served about 150 scans in its
first minute, of about 300. At most 6 requests that were over 5 s younger succeeded before an expired one ended.

**Fix.** Faster generation, and a [deeper pool](../deep-pool.md). A host that withholds enough CPU time still makes any fleet too small.

**Test.** Every assertion counts again. Without the mark, the four generating cases passed on 32 virtual cores of an Intel family 6 with a load average of 60 to 90.

**Until then.** The generating cases of that test and of `test_a_short_pause_resumes_and_a_long_one_ends_the_session` keep their workloads, limits, seeds and
assertions. If `/proc/stat` shows that the host withheld over 20% of the CPU time during a case, its last assertion, that no request expired, is an
expected failure. That threshold is a choice between the pass at 12% and the table's deficits at 50% and more. This is an open bug's mark, and
not a test as strict as before, as an independent reviewer (a model) pointed out. **On such a host, CI therefore cannot detect avoidable expiries in these cases.** All other assertions, the promise checker among them, always
count, and so do the cases with dealers.
