# A gateway without the vendor's new CA kept a rolled-back version

**Found by.** An independent tester of the model lifecycle (a model).

**Symptom.** 20 s after the rollback, the gateway answered with the replaced version and logged nothing.

**Cause.** A poll dropped the rejection of a record, and the cached version stayed current.

**Fix.** The name is unavailable, with a logged cause, while servers of both parties have sent a later activation of another
version that the client rejects. One server does not suffice, since it could forge one.

**Cost.** Such a gateway refuses the model's scans until it has the current cluster file.

**Test.** `test_a_gateway_without_the_vendors_new_ca_stops_using_a_rolled_back_version` in `tests/test_model_records.py`.
