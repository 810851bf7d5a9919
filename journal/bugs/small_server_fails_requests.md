# One server's memory limit failed requests beside an idle pair

**Found by** an independent tester of the core (a model), with `small_server_fails_requests`.

**Symptom.** One server restarted with too little memory for a model's input share. 9 of 12 scans failed at once.

**Cause.** The server reported its own limit as `kInvalidArgument`, which a client does not retry.

**Fix.** It refuses with `kResourceExhausted` and no retry delay, so the client excludes that pair for the request.

**Still open.** The pair still offers the version, and `status` does not show the limit.

**Cost.** A request that is routed to that pair takes one refused attempt more.

**Test.** `test_another_pair_takes_the_scans_that_exceed_a_servers_memory_limit`.
