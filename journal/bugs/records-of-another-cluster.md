# A gateway carried a trial cluster's records to production

**Found by.** Independent testers of the model lifecycle and of the operator's tools (models).

**Symptom.** A hospital gave its gateway the production cluster file. Production then deleted 4 of 4 shares of its active
version, which the vendor had retired only in the trial, or served the trial's candidate to every hospital.

**Cause.** A record named no cluster. A gateway stored records and sent them to every server that lacked them, and clusters
of the same operators have the same version ids.

**Fix.** There are two independent checks. The vendor signs a scope for each record, and a server takes a hospital's record
only if the scope is its cluster, which also stops an old gateway and a deliberate replay. The gateway stores with each
record the cluster that sent it, and applies it only there. A record that release 0.2.0 stored has no cluster: it stays in
the spool, and applies once a server sends it too.

**Rejected.** The cluster inside the record would need format 3, which gateways of 0.2.0 would reject, and so keep a
rolled-back version. Refusing every record from hospitals is simpler, but a stale pair would no longer learn of a rollback
while the other pairs are down. The `cluster_id` alone is optional, so the leaders' addresses stand in for it.

**Cost.** A record is about twice as large. Hospitals cannot forward the records of a vendor's earlier release. A record of an
unknown cluster is [unconfirmed](unconfirmed-records.md). Two clusters without ids at the same addresses
count as one. A deviating server can still pass on another cluster's record, since records without a scope must stay valid
between servers.

**Test.** `test_a_gateway_carries_no_record_to_another_cluster` in `tests/test_model_records.py`;
`AHospitalsRecordAppliesOnly…` in `tests/model_lifecycle_test.cc`.
