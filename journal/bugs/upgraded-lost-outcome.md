# After an upgrade, the general release sent a failure report that contradicted delivered scores

**Found by.** An independent tester of the operator's tools (a model), with `upgrade_releases_contradicting_failure`.

**Symptom.** A request that had succeeded after a backup failed in the spool that 0.2.0 had restored. After the upgrade, `POST /v1/reports/release` sent its report.

**Cause.** 0.2.0 holds such a report as `restored_spool`. Only a [new failure](failure-after-restore.md) got the cause `lost_outcome`.

**Fix.** Each opening gives that cause to the held reports whose record has a lost outcome. The conversion alone would miss a file of 0.2.0 that
`spool recover` rewrites.

**Cost.** An opening reads the records of the reports that are held as `restored_spool`.

**Test.** `SqliteSpoolTest.LostOutcomeWithTheHoldCauseOfFormat3StaysHeldAfterTheGeneralRelease`.
