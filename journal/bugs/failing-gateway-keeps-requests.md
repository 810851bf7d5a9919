# A gateway kept requests that only another could finish

**Found by.** An independent tester of the clients (a model).

**Symptom.** A gateway reached only a pair without the version's share. 3 of 3 scans failed at their timeout, although the other
gateway reached a pair with it.

**Cause.** One transaction released each request and claimed it again.

**Fix.** On a shared spool, a gateway skips such a request for 1 s.

**Cost.** If no other gateway takes it, its next try starts 1 s later.

**Test.** `DispatcherTest.RequestWithoutAResultIsOfferedToTheOtherGatewaysOfASharedSpool`, on PostgreSQL.
