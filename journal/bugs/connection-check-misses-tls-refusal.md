# The connection check missed a refused client certificate

**Found by.** An independent tester of the connectors (a model), with `connection_check_misses_refused_certificate`.

**Symptom.** `config check gateway --connect` exited with 0 for an HL7 receiver that refused every connection.

**Cause.** With TLS 1.3 the client's handshake ends before the receiver has seen its certificate, and the check read nothing afterwards.

**Fix.** It reads for 2 s, and fails if the connection ends. **Rejected.** Sending a message, which would be a patient's record. **Cost.** 2 s per check with TLS.

**Test.** `test_connection_check_fails_if_a_receiver_with_tls_1_3_refuses_the_certificate`.
