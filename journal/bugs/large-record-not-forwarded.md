# A gateway forwarded no record of a vendor with an RSA-4096 chain

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** Restored servers never got a rollback from a connected gateway, and another hospital kept the rolled-back version.

**Cause.** The [scope's signature](records-of-another-cluster.md) repeats the certificate chain, so the record grew from 4,280 to 8,527
bytes. A server took 8 KiB, and the client skipped a larger record.

**Fix.** The limit is 20 KiB, which holds every record that fitted before. A server of an earlier client protocol gets a large record without its scope.

**Cost.** Up to 12 KiB more per hospital connection. The test of an oversized header now sends 21,000 bytes instead of 9,000.

**Test.** `ForwardsARecordWhoseTwoSignatures…` in `src/client/model_resolver_test.cc`.
