# A rejection note was forgotten, and its image got a report

**Found by.** Independent testers of the connectors, the limits, the operator's tools and the spool (models).

**Symptom.** A note rejected an image as another patient's. Its report and STAT message still left after 100,000 later exclusions, the
retention, a resend in shadow mode, a restore, a recovery, a move, or an erasure that deleted the note.

**Cause.** A note was only a row of `exclusions`, whose other rows are harmless to lose. A resend without a destination did not look for it.

**Fix.** [A note is a tombstone](../notes-as-tombstones.md). Every resend and every lease of a report checks the tombstones. A move counts a
damaged exclusion as an error, and a recovery of an unconverted spool reports a lost one.

**Rejected.** Exempting notes from eviction and expiry, which leaves five of the ways.

**Cost.** A note never expires, so each later request of a rejected image needs a release. An upgrade cannot bring back a note that an earlier
release had already forgotten.

**Test.** `NoteTest`, `RandomHistoryTest.NoRejectedImageGetsAReportAndNoOtherPatientIsErased`, `tests/test_rejection_notes.py`.
