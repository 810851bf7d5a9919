# An expired certificate kept its access to a gateway

**Found by.** An independent tester of secrecy and guards (a model), with `expired_administrator_keeps_access`.

**Symptom.** An HTTPS connection that stayed in use erased a patient 45 s after its certificate had expired. A DICOM association had no limit either.

**Cause.** Only the handshake checked the certificate. The nodes' links had [their own check](expired-certificate-keeps-connection.md).

**Fix.** The HTTP listener checks the verified chain directly before each handler, answers 403 and closes. A DICOM association
checks it at each read, and aborts. Both include the CA's expiry.

**Test.** `test_open_connection_serves_no_request_after_its_certificate_has_expired`, for both protocols.
