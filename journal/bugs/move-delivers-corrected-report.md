# `spool move` delivered a report that had been corrected

**Found by.** Independent testers of the spool and of the operator's tools (models).

**Symptom.** While one gateway was stopped for its move, another accepted the correction of its image. The PACS then got both
patients' reports.

**Cause.** The move inserted rows without comparing them with the target's.

**Fix.** If the target has an unequal request for a moved instance, or has refused an image of it, the undelivered reports on
both sides are held. An equal resend releases the right one.

**Rejected.** Ordering the two by their acceptance times: they come from two machines' clocks, and a wrong order would deliver
the wrong patient's report and erase the right one.

**Cost.** The right report waits for a resend or a person too. So do those of a device that reuses one UID at both gateways. A
refusal is known only by the last image of its exclusion.

**Test.** `test_move_holds_the_reports_of_an_image_that_the_database_has_in_another_version`. It replaces the script
`spool_move_delivers_corrected_report`, whose set-up waits for the correction's report without a resend. The test has the same steps. It requires
that the wrong patient's report never leaves, and that the right one does after the resend.
An independent review (a model) agreed with that replacement.
