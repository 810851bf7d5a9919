# A gateway served cleartext DICOM that `config check` refused

**Found by.** A review of the code and the journal (by a model).

**Symptom.** The gateway logged the error, and served. The same held for a listener without reports.

**Cause.** The check was not enforced, so that an upgrade would cause no outage.

**Fix.** Such a gateway neither accepts nor opens an association.

**Failed attempt.** Refusing to start also stopped HTTP, and stranded the pending scans of a spool from release 0.1.0.

**Test.** `test_patient_identity.py`: `test_dicom_listener_stays_closed_with_cleartext_or_without_reports`.
