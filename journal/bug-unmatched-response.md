# Another message's response counted as a delivery

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** A PACS sent Pending before each final status. A refused report was erased as delivered.

**Cause.** DCMTK's `DcmSCU` does not compare message ids.

**Fix.** The gateway uses DCMTK's lower interface. It waits for the final status of its own message, and aborts on any other.
Aborting on Pending would never deliver to that PACS.

**Test.** `test_dicom_peers.py`: `test_report_is_delivered_only_by_its_own_final_response`.
