# A lost CA could not be replaced

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** The backup page refers to "Replace a CA" after the loss of the CA's files. That block failed without them.

**Cause.** It moved `ca.key` away, and read `ca.crt` to find the organisation's entry.

**Fix.** The key may be missing, and the operator copies the certificate from the cluster file. The block first checks that copy.

**Rejected.** Extracting the certificate with `sed`: with another order of keys it would add the new CA to another organisation.

**Test.** `test_a_lost_ca_is_replaced`. It replaces the tester's script `lost_ca_cannot_be_replaced`, which lacks the copy.
