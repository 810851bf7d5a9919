# A former primary kept gateways from starting

**Found by.** An independent tester of the spool (a model).

**Symptom.** After a promotion, 5 of 5 starts failed while the former primary, the URL's first host, accepted connections.

**Cause.** A connection moves to the next host after a failed transaction, but the first failure ended the process.

**Fix.** The first transaction is tried once per host.

**Cost.** Such a start takes up to 4 s longer.

**Test.** `test_gateway_starts_although_the_former_primary_accepts_connections`.
