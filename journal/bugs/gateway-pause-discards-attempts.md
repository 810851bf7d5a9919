# A paused gateway discards its accepted attempts

**Found by** an independent tester of the core (a model).

**Symptom.** After a pause of 2.5 s, a gateway with a PostgreSQL spool ended 14 and 19 accepted attempts of 24 requests. Each request then succeeded on a second bundle.

**Cause.** Its first poll runs before it reads the queued messages, so it takes its own pause for isolation from the servers.

**Fix.** The dispatcher counts the polls without a ready pair, instead of reading the clock. A pause of any length is one poll.

**Cost.** None. After a pause of 10 s, the client still closes its silent connections, with either database.

**Test.** `DispatcherTest.PausedGatewayKeepsItsAttemptsWithASharedSpool`, on PostgreSQL.
