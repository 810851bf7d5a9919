# A correction after the expiry, or of a report with changed UIDs, gave no alert

**Found by.** A review of the documented limits (a model).

**Symptom.** An image was moved to another patient after `result_retention_hours`. Its former report stayed, and nothing said so. The same held if the PACS had replaced the
report's UIDs.

**Cause.** The expiry deleted everything that a recheck needs, and a recheck searched reports only by their UIDs.

**Fix.** A sent result leaves a document of keyed digests for 400 days, under the digest of its exposure time, or else of its UID. A later request for that image under another
patient or order gets `duplicate_exposure` with the former report's UID, unless the report has moved along. For a wrong result whose report is not found, a recheck looks for the
model's series under UIDs that no gateway derives.

**Rejected.** Keeping the UIDs and the Patient ID for rechecks: the retention would no longer delete them, and each daily sweep would cover a year of requests.

**Cost.** By its fields, about 0.3 kB per sent result outside both limits, one write per expiry, and one read per attempt and recheck. A correction after the expiry that never reaches
the gateway stays unseen: a query needs the UIDs, which the retention deletes.

**Test.** `test_correction_after_the_expiry_is_alerted` and `test_misfiled_report_with_changed_uids_is_alerted`.

**Corrected after a test.** An independent tester of these fixes (a model) showed that a merged patient's result left no digests (`expiry_after_merge_loses_alert`). See
`ExpiredReportTest`.

A correction that the gateway refuses [now raises an alert too](refused-correction-after-expiry.md).

A reviewer (a model) noted that the digests outlasted an erasure. It now reads all of them, and deletes those of its selection. That was not timed, and a restore of an earlier backup brings them back.

The digests of a merged patient then made a mere resend raise a false alert (`merged_resend_after_expiry_raises_alert`, by a further tester, a model). Only its report in the PACS counts now,
so a second change of the whole study's patient after the expiry raised no alert for its copies, until [a later fix](acknowledged-merge-hides-correction.md).

An independent tester of the operator's tools (a model) showed that the digests missed two kinds of result (`expiry_forgets_upgraded_result`). One of 0.3.0 has no exposure time, so a search now
also uses the UID. One of a restored spool may have left without a record, so its deliveries count as sent, in the image's own order. `ExpiredReportTest` has both.
