# An ECDSA certificate served no DICOM peer with TLS 1.2

**Found by.** An independent tester of the clients (a model).

**Symptom.** `config check` passed, and the handshake failed with "no shared cipher".

**Cause.** DCMTK's BCP 195 profile has only RSA suites for TLS 1.2.

**Fix.** Both directions also offer the two ECDHE-ECDSA suites with AES-GCM.

**Test.** `test_dicom_peers.py`: `test_ecdsa_certificate_serves_tls_1_2`.
