# A paused gateway discards its accepted attempts

**Found by** an independent tester of the core (a model).

**Symptom.** After a pause of 2.5 s, a gateway with a PostgreSQL spool ended 14 and 19 accepted attempts of 24 requests. Each request then succeeded on a second bundle.

**Cause.** By the code, its first poll runs before it reads the queued messages, so it takes its own pause for isolation from the servers.

**Still open.** No fix has been tried, and it has no test yet.
