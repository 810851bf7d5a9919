# A reverted correction gave both patients a report

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** An image was sent as A, as B with another orientation, and as A again. Both reports left.

**Cause.** An equal resend returned before it had looked at the instance's other reports.

**Fix.** Every submission supersedes, holds or is distinct from each of them. The random test then found a revert across two
corrections, of the patient and of the pixels, which matches no live request. So the comparison follows the links to up to 32
other versions.

**Failed attempts.** Following only superseded requests missed seed 38, whose chain has a lossy copy. Holding for every version
that could not be compared held other scans after a change of the model's version. Seed 341 sent a new picture for a patient
that only a refused image had named. That is another scan by definition, so the generator changes a picture only under the last
accepted patient.

**Test.** `ResendRuleTest.RevertHoldsTheReportOfTheRevertedVersion`, `RandomResendTest` (100 seeds on each database; 2,000
passed once on SQLite) and `test_random_sequences_end_with_the_report_of_the_last_version`.
