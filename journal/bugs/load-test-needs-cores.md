# A load test fails on busy cores

**Found by** a run of the Python tests beside other work.

**Symptom.** `test_load_survives_an_activation_and_a_server_crash` failed once. Four copies on one busy core all failed: 32 of 115 requests
succeeded, and the others were refused with "the pair generates less than the demand".

**Cause.** One pair without dealers must generate 10 bundles per second, and the test ran beside all others.

**Fix.** It has the mark `needs_free_cores`, like the other tests that serve a fixed rate. Its workload and assertions are unchanged.

**Cost.** It runs in the serial part of `scripts/test`.
