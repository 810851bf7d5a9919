# An acknowledged merge hid each later change of the patient

**Found by** independent testers of the reports and of the connectors (models), with `acknowledged_merge_hides_wrong_patient` and `expired_merge_hides_correction`.

**Symptom.** An administrator acknowledged the alert of a merge. The study then moved to a third patient, or after the expiry also to another order, and the RIS kept the result without an alert.

**Cause.** The acknowledgement did not say which patient it covered. So it covered all, and the expiry omitted the copies from the digests to spare a resend a second alert.

**Fix.** A recheck stores 32 bits of a digest of the PACS's patient. Another value ends the acknowledgement. The expired digests include it, and only that patient in the same order raises no alert.

**Cost.** `RecheckState` and `ExpiredReport` each have a new optional field. A merge that was acknowledged before the upgrade is alerted once more, and so is the deletion of a merged study.

**Tests.** `test_acknowledged_merge_hides_no_further_change_of_the_patient` and `test_acknowledged_merge_hides_no_correction_after_the_expiry`.
`AcknowledgedCopyOfAMergedPatientRaisesNoSecondAlert` now names the merged patient, and also demands the alert for a third one.
