# A long host name blocked every report

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** With 58 characters in the name of the PACS, or 63 in that of the gateway, no association was opened.

**Cause.** DCMTK has 64 bytes for each address.

**Fix.** The gateway resolves the name for each association, and passes the number.

**Test.** `test_dicom_peers.py`: `test_report_reaches_a_pacs_with_a_long_host_name`.
