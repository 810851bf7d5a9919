# An expired client certificate resumed its session

**Found by.** An independent tester of the spool (a model). Two others found the same at the DICOM listener.

**Symptom.** After its expiry, the certificate still erased requests and stored scans.

**Cause.** OpenSSL verifies no certificate in a resumed session.

**Fix.** Sessions are not resumed where a certificate is required.

**Cost.** A full handshake per connection.

**Test.** `test_patient_identity.py`: `test_every_connection_verifies_the_client_certificate`.
