# A file that revoked a node's own certificate applied none of its revocations

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** One cluster file revoked a server's certificate and a monitor's. That server refused the reload, and still gave the monitor its usage counts.

**Cause.** The revocations of a refused reload went through the function that replaces the credentials, which fails unless the new trust store authenticates them. An expired certificate had the same effect, also on a gateway's pair update.

**Fix.** `TlsNetwork::replace_trust_store()` keeps the credentials, and cannot fail.

**Test.** `test_a_server_whose_certificate_is_revoked_applies_the_other_revocations`.
