# A new scan excluded held reports from their release

**Found by.** An independent tester of the fixes (a model).

**Symptom.** After an outage, one distinct scan of a device that reuses a UID made all its held reports need a release by id.

**Cause.** [An earlier fix](resend-after-restore.md) took any image of the instance for a correction whose link the restore had lost.

**Fix.** A distinct picture counts as such only in the same study. In another study it cannot be told from that device's next scan.
The report then stays held as `restored_spool`, and so still leaves only if a person states that its image was not corrected.

**Test.** `ResendRuleTest.DistinctPictureKeepsARestoredReportReleasableUnlessItIsInTheSameStudy`, which replaces the script.
