# Another message's response counted as a delivery

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** A PACS sent Pending before each final status. A refused report was erased as delivered.

**Cause.** DCMTK's `DcmSCU` does not compare message ids.

**Fix.** The gateway uses DCMTK's lower interface. It waits for the final status of its own message, and aborts on any other.
Aborting on Pending would never deliver to that PACS.

**Test.** `test_dicom_peers.py`: `test_report_is_delivered_only_by_its_own_final_response` and
`test_refusal_is_not_hidden_by_the_previous_reports_final_response`.

The second replaces the script `unmatched_response_counts_as_delivery`. Its two patients have one picture, apart from noise, and one
Study Time. The gateway now takes that for a [correction with new UIDs](correction-with-new-uids.md) and holds the first report,
so the script's set-up fails. With the second scan's spot moved, it holds, and shows the loss on 0.2.0.
