# A gateway without a pair kept its running scans

**Found by.** An independent tester of the promises (a model).

**Symptom.** Its scans took 31 s, although another gateway was idle.

**Cause.** It stopped claiming, but renewed its leases until the client's deadline.

**Fix.** After 2 s without a ready pair, a gateway of a shared spool withdraws those requests from its client and releases them.
The same scans took 3.1 to 3.3 s.

**Cost.** An attempt on a pair that returns just afterwards is repeated.

**Test.** `DispatcherTest.GatewayThatReachesNoPairReturnsItsRunningRequestsToASharedSpool`, on PostgreSQL.
