# A move erased another site's patient

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** One spool had erased Patient ID 4711. Another spool with the same key had another person under that ID. `spool move` erased
that request, and exited with 0.

**Cause.** The tombstone of a selection finds expired matches in a backup. It applied to any spool that lacked it, without the command's check
for several patients.

**Fix.** It names its spool, and covers a moved request only if that had arrived before the search. The upgrade binds each stored selection to
its spool.

**Rejected.** Binding it to the issuer. An accession number has none, and two sites may both omit it.

**Cost.** A selection of release 0.3.0 that only the file has at the upgrade applies nowhere, so a restore together with the upgrade can keep
requests that had expired before that erasure. They expire again.

**Test.** `ErasureOfAPatientIdSelectsNothingInAnotherSpool`, `RandomHistoryTest.NoRejectedImageGetsAReportAndNoOtherPatientIsErased`.
